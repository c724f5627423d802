# A mapping that was only read gave `SIGBUS` after a partition

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A program opened a new file for writing, as `numpy.memmap` does, and only read it. Its host was cut off for ten seconds while another
host used the file. From then on its loads gave `SIGBUS`, and its reads `EIO`. This came with [the lease for pages](../leased-pages.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The host owned the file for the sake of its pages, and every loss of ownership failed the open descriptors.

**Fix.** They do not fail if the host has neither written nor stored anything under that ownership.

**Test.** `test_a_mapping_that_was_only_read_works_again_after_a_partition` in `testing/regressions/test_stale_kernel_state.py`.
