# An exit hung if a finaliser closed a file that a daemon thread was using

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** A data set that prefetched on a daemon thread closed its file in `__del__`. The process never ended.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The interpreter freezes daemon threads at exit, and this one held the file's lock.

**Fix.** During finalisation each call takes a new lock.

**Test.** `test_an_exit_does_not_wait_for_a_file_that_a_daemon_thread_was_using` in `python/tests/test_signals.py`.
