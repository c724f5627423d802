# An inspected caller's `RWF_NOAPPEND` write was appended if its thread kept waking

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A process that also had an io_uring, and got frequent signals, used `io_submit` with `RWF_NOAPPEND` at an old end of a shared file. About one such write in ten was appended.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** An appender waits for its write, so the mount [looks whether the thread is waiting](noappend-write-is-appended.md). It took any brief block in the kernel for that wait, and also a `wchan` of `0`,
which the kernel shows for a thread that has just woken.

**Fix.** The thread must sleep in a function of FUSE. A `0` counts only if twenty looks in a row find the thread asleep and give nothing else, as where the kernel hides its functions.

**Test.** `test_a_noappend_write_is_not_appended_because_its_thread_keeps_waking` in `testing/regressions/test_inspected_callers.py`.
