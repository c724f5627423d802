# An asynchronous write was taken for part of a later append

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A thread submitted a write with `io_submit`, at a size that the file once had, and then made a longer write with `RWF_APPEND`. Both succeeded, but both were at the end of the file.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount found the thread in an append. It compared the bytes only if the lengths were equal, and took any shorter request for one part of that append.

**Fix.** Unless the caller is sure to be waiting for the request, the request must be long enough to be an earlier part of a split call, or hold the call's first or last bytes.

**Test.** `test_an_asynchronous_write_at_an_old_end_goes_there_or_fails` in `testing/regressions/test_inspected_callers.py`.
