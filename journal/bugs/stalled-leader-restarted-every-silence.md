# A meta leader that stalled for a second began the wait for a dead host again

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** A host was cut off, and the meta leader stood still for a second about 8 s later. The host's session had still not expired after 16 s, and other hosts' calls went on waiting for it.
A leader that stalled every few seconds would never have let a session expire.

**Found by.** The developer, in a trace of `catena-test races`.

**Cause.** A leader must not count its own stall as its clients' silence. So after a gap of over a second between ticks, it took every session for just heard, which also forgot the silence before the stall.

**Fix.** Only the gap is left out of the count.

**Cost.** None.

**Test.** `a_leader_that_keeps_stalling_still_lets_a_silent_session_expire` in `crates/meta/src/volume/tests/leases.rs`.
