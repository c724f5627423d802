# `copy_file_range`, `sendfile` and asynchronous reads report a false end of file

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host extended an open file and synced it. These calls, and `splice`, stopped at the old size until the next `stat` or
`open`.

**Cause.** The kernel compares the offset with the remembered size, and returns 0 without asking the mount.

**Fix.** Not yet attempted. Raise the kernel's size before the other host's write returns. Raising it at each copy, or once a second, only narrows the
window.

**Test.** `test_reading_reaches_the_bytes_that_another_host_has_added` in `testing/regressions/test_stale_kernel_state.py`.
