# `lseek` to the end could give the inflated size

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Just after a frozen serving process had woken, `lseek` returned 2^62, once, on an overloaded machine.

**Found by.** The regression tests.

**Cause.** An inflation waits until the caller of an answered `lseek` has left that call. The mount marked the request as answered before it had sent the answer, so the thread, which slept in its wait, seemed to have returned.

**Fix.** The request counts as the holder of the inode lock until its answer has left.

**Test.** `test_an_lseek_beside_appends_never_gives_the_inflated_size` in `testing/regressions/test_growing_files.py`, where an inflation follows each `lseek`.
