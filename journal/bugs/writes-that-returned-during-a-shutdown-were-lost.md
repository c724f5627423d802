# Writes that returned during a shutdown were lost

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A Python program that was appending to several files got SIGTERM. Some writes that had returned were missing,
although later ones were saved.

**Found by.** An independent review of the clients.

**Cause.** The program went on running while `Client::shutdown` flushed one file after another. A write to a file that had been
flushed took a new lease and returned, and the end of the session discarded it.

**Fix.** `shutdown` first sets a flag, which each write checks before it starts and again after it has been buffered. So a write
either fails or is flushed. At an exit, a Python thread whose call fails never returns from it.

**Test.** `test_every_write_that_returns_while_sigterm_is_handled_is_saved` in `python/tests/test_processes.py`.
