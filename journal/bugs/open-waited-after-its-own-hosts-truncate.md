# An `open` waited a second after its own host had made the file longer

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** On a mount that cannot take the kernel's inode lock, a hidden caller extended a file with `truncate`, and opened it for writing. The `open` took a second, with no other host involved. No release has had this.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Such an `open` [waits until it can rule out an old size](hidden-caller-cannot-truncate-twice.md). It did so whenever the latest size was not yet certain, even if no other size was possible.

**Fix.** It waits only if there is an earlier size to rule out.

**Test.** `test_an_open_does_not_wait_after_a_truncate_has_extended_the_file` in `testing/regressions/test_stale_kernel_state.py`.
