# A Python job's other threads run on for a moment after SIGTERM

**Status:** open. **Kind:** wrong answer. **Area:** other.

**How it showed.** A thread sent its own process SIGTERM, and its next call made a directory on a local disk. Without the package, the process dies first.

**Found by.** Reading the fix for [the main thread](package-has-gaps-around-signals-and-transactions.md), and then a test on a lab.

**Cause.** The package delays the signal until its writes are durable. Its own calls stop at once, and so does the thread that gets the signal.
Other Python threads stop when the package gets the interpreter's lock, which takes 5 ms for each busy thread. Native threads do not stop.

**Fix.** None is known. Holding every thread in a signal handler would stop them, but one may hold a lock of the allocator, which saving needs. Dying at once would lose the unsynced writes.

**Test.** `test_sigterm_stops_a_thread_that_has_the_interpreters_lock` in `testing/regressions/test_python_package.py` is expected to fail.
