# A Python job's other threads run on for a moment after SIGTERM

**Status:** kernel limit. **Kind:** wrong answer. **Area:** other.

**How it showed.** A thread sent its own process SIGTERM, and its next call made a directory on a local disk. Without the package, the process dies first.

**Found by.** Reading the fix for [the main thread](package-has-gaps-around-signals-and-transactions.md), and then a test on a lab.

**Cause.** The package delays the signal until its writes are durable. Its own calls stop at once, and so does the thread that gets the signal.
Other Python threads stop when the package gets the interpreter's lock, which takes 5 ms for each busy thread. Native threads do not stop.

**Fix.** None is possible while the process handles the signal, and dying at once would lose its unsynced writes. The kernel stops all threads together only for a signal that has no handler (`sig_fatal` in `complete_signal`, `kernel/signal.c`). For any other, it wakes one thread, and the rest run until that one acts.
We measured the quickest handler that there can be, the C library's `_exit`, in a process without the package. A second thread called `kill` and then `mkdir`. The directory appeared in 194 of 200 runs, and in none of 200 without the handler.
Holding every thread in a handler would shorten the moment, but one of them may have a lock of the allocator, which saving needs.

**Test.** `test_a_thread_that_has_the_interpreters_lock_runs_on_while_sigterm_saves_the_writes` in `testing/regressions/test_python_package.py` pins the limit, and checks that the writes are saved.
