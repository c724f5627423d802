# A write to a slice returned before its new size was announced

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts extended a file in writes of 4 MiB. Just after one had returned, an asynchronous read on a third host reported the end of the file at the old size.
This was a gap in [following a file's size](../followed-sizes.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount answers a write of 1 MiB or more before it has copied the bytes. An owner does not if the size must be announced, but a write under a range lease did.

**Fix.** Neither does now. The slice [stays buffered](followed-slice-waited-for-the-drives.md).

**Test.** `test_reading_reaches_the_end_of_a_slice_that_another_host_is_writing` in `testing/regressions/test_stale_kernel_state.py`.
