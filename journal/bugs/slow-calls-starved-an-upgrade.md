# Slow calls that overlapped kept a mount from being upgraded

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** In chaos on two busy cores, `catena remount` gave up four times with "calls in flight did not finish within 10s". No call hung: each took 1 to 6 s.
Six threads that write and sync on slow drives do the same on an idle machine.

**Found by.** `catena-test chaos`.

**Cause.** A call can wait for a request that has not been received, so each attempt to quiesce stopped receiving for 0.6 s at most. Between attempts, new calls began. If calls took longer than that, some were always in flight.

**Fix.** After a failed attempt, the mount serves until the calls that held it up have ended, and extends the later attempts by twice that time, up to 10 s.
A call that was waiting for a request ends at once, and extends nothing. One that hangs has the upgrade refused, with no further attempt.
An attempt still ends after 0.6 s if a drop of pages or a raise is waiting in the kernel, since that may need a request, and other hosts wait for it.

**Cost.** On a mount whose calls are slow, an upgrade holds up all new calls until the slow ones have ended, for up to 11 s. It can try for 40 s, not 10, and is still refused if every attempt meets a drop that needs a request.

**Test.** `test_a_mount_can_be_upgraded_beside_slow_calls_that_overlap` and `test_an_upgrade_is_refused_while_a_call_hangs` in `testing/regressions/test_mount_hangs.py`.
