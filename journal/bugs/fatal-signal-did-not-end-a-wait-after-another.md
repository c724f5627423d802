# SIGTERM did not end a waiting call after any other signal, or after a pause

**Status:** fixed. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** A process waited for a volume that was down. It got a signal for which it had a handler, and then SIGTERM, for which it had none. Only SIGKILL ended it.

**Found by.** A review of the design, and then an outside test of the Python package.

**Cause.** Linux turns a fatal signal into SIGKILL only for a thread that has no other signal pending, and is not traced. The mount looked only for SIGKILL, and for the signals that dump core.

**Fix.** It accepts every pending signal whose action is to end the process.

**Test.** `test_a_fatal_signal_ends_a_wait_although_another_signal_is_pending`.
