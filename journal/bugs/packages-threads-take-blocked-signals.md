# Python: blocking a signal does not protect a save

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A program with one thread blocked SIGTERM with `signal.pthread_sigmask` while it wrote and closed a file. The signal ended it all the same, and left half of the file. So did SIGINT, and SIGUSR1 left an empty file. On a mount, the same program saved the whole file. Release 0.2.0 has the same fault.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The client's threads keep the signal mask that the program had when they started. The kernel gives a process's signal to any thread that does not block it.

**Fix.** Every thread of the package starts with all signals blocked but those of its own faults (`wire/src/signal_mask.rs`).

**Cost.** Two system calls for each thread that the package starts.

**Test.** `test_a_blocked_signal_waits_until_a_checkpoint_is_whole` in `testing/regressions/test_python_environments.py`.
