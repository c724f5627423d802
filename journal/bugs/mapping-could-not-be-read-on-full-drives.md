# A mapping could not be read while the drives were full

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** With every drive full, a load gave `SIGBUS` and `sendfile` gave `ENOSPC`, if the file had just changed and was open for writing on that
host. This came with [the lease for pages](../leased-pages.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The pages of such a file are read under ownership. An owner needs the file's last chunk trimmed or copied, for which there was no room.

**Fix.** After `ENOSPC` or `EDQUOT`, pages are read under a cached lease for 5 s.

**Test.** `test_a_mapping_can_be_read_while_the_drives_are_full` in `testing/regressions/test_stale_kernel_state.py`.
