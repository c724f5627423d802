# A lab could record a mount's supervisor as its serving process

**Status:** fixed. **Kind:** faulty test. **Area:** other.

**How it showed.** A test sent SIGTERM to the parent of a mount's serving process, just after `catena lab start`. The signal ended the test's own watchdog, which adopts the supervisor.

**Found by.** A full run of the tests, once.

**Cause.** By reading: the lab checked that the mount had not yet written its process ID, and then wrote the supervisor's. The mount's own write could come in between.

**Fix.** The lab creates that file only if it is absent, in one call.

**Test.** `test_an_append_that_gives_eintr_at_sigterm_has_not_happened` in `testing/regressions/test_write_guarantees.py` showed it. The order has not been forced.
