# SIGTERM lost writes after a program had restored its handler

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** A job wrote a line, and then installed and removed a handler of its own for SIGTERM. A later SIGTERM lost the line in silence.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** Python does not know of the package's handler, so it restored the default. The package took the signal again only at a write.

**Fix.** It also does so after each `signal.signal`.

**Test.** `test_a_process_that_ends_saves_its_writes_and_hands_back_its_leases` in `python/tests/test_processes.py`.
