# Python: an exit by Ctrl-C skipped the flush

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A process ended with an uncaught `KeyboardInterrupt`. A file that a daemon thread had open lost its writes, and
other hosts waited 10 s for it.

**Found by.** An independent review of the clients.

**Cause.** CPython then finalises and kills itself with SIGINT, so the C library's `atexit` handlers never run.

**Fix.** The handler is registered with `Py_AtExit` too.

**Test.** `test_a_process_that_ends_saves_its_writes_and_hands_back_its_leases[Ctrl-C]` in `python/tests/test_processes.py`.
