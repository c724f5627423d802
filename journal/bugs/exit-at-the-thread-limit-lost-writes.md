# An exit at the limit on threads lost writes in silence

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A process that had reached `RLIMIT_NPROC` wrote a line and ended with status 0. The file was empty. A `close` in that state hung.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The exit ignored its failure to start a thread. Commits and sends need threads too.

**Fix.** A process reserves four threads when it first connects. Any pool uses them while the system refuses more.

**Cost.** Four idle threads in each process that connects directly.

**Test.** `test_a_process_that_may_start_no_thread_saves_its_writes` in `python/tests/test_signals.py`.
