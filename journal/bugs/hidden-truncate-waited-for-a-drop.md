# A hidden caller's `ftruncate` of a mapped file waited a minute

**Status:** fixed. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** A hidden caller stored to a mapping, and called `ftruncate` with the size that the file already had. That call, and every other host's use of the file, waited 60 s.
So could an `ftruncate` to the remembered size beside another host's use. This came with [the lease for pages](../leased-pages.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel writes no page back during a truncate, so a drop is then waited for only briefly. The client knew of a truncate only while it was changing the size.
But the mount first fetches the size for a hidden caller, and then may only set the modification time. Both can need the drop.

**Fix.** The mount tells the client for the whole of the request.

**Test.** `test_a_caller_with_modified_pages_can_truncate_the_file_to_its_size` in `testing/regressions/test_mapped_stores.py`.
