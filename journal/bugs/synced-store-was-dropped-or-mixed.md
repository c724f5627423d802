# A synced store was dropped, or mixed into a value that nobody wrote

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** One host wrote 256 and synced it. Another then stored 1 through a mapping, and `msync` succeeded. The file held 257. A
store of the value that the file had held before was lost altogether.

**Found by.** An independent review of the mount, and the outside check of the promises; the previous release's documents admitted part of it.

**Cause.** The store went into a stale page, and only the bytes that differed from that page were written.

**Fix.** Every store starts from a current page: see [the lease for pages](../leased-pages.md). Two hosts can still modify their copies of
one page of a file that has not changed for 30 s. If they change the same aligned 8 bytes, and a merge would give a value that neither
stored, the second write-back fails with `EIO`.

**Cost.** That also refuses two hosts' first stores to neighbouring elements of under 8 bytes in such a file.

**Test.** `test_a_store_replaces_the_value_that_another_host_has_synced`, `test_two_hosts_stores_to_one_word_never_mix` and
`test_hosts_count_together_in_a_mapping_under_a_lock` in `testing/regressions/test_mapped_stores.py`.
