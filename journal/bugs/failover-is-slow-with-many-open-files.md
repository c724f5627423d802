# A meta failover takes seconds if a million files are open

**Status:** open. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** With 600,000 to a million open files, a failover stalled changes for 5 to 9 s, against a limit of 3 s. At 1,000 files on each of 3,000 hosts it would outlast the lease.
With 3,000 real mounts, a few files each and one shared log, [five failovers](../time-at-full-size.md#meta) stalled calls for up to 5.8 s. The standby led after about a second, and the rest was not traced.

**Found by.** A review of the system at its intended size.

**Cause.** The new leader takes every host's claims before it changes anything, and `MAX_HOLDS` in `meta/src/volume/sessions.rs` bounds only the idle ones.

**Fix.** None has been built. Take first the claims that a change can conflict with, and the other open files afterwards.

**Test.** None, because it needs thousands of clients on an idle machine.
