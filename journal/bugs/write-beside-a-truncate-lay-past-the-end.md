# An asynchronous write that a truncate had overtaken lay past the end of the file

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A program submitted an overwrite, and called `ftruncate`. If the write took effect second, `pread` had its bytes, and the file stayed empty for asynchronous reads.

**Found by.** The outside check of the promises.

**Cause.** The kernel does not count an asynchronous write that lay inside its size when it was submitted.

**Fix.** A truncate finds out whether a write may be in flight. If so, writes [raise the size themselves](../shown-sizes.md) until a settle has found none in flight.

**Cost.** A truncate that shortens a file makes one more round trip through the kernel, and waits up to 10 ms for the file's writes.

**Test.** `test_an_asynchronous_write_that_a_truncate_has_overtaken_can_be_read` in `testing/regressions/test_every_read_agrees.py`.
