# A volume that is down blocks unlocks in the others

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A host had stored to a mapping in volume 1, whose meta server then died. Its unlock of a file in volume 0 waited until that server was back, and so did another host's request for the lock.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** An unlock first publishes the stores of every mapped file of its host (`client/src/locks.rs`, `client/src/write/stores.rs`).

**Fix.** None has been built. A lock on one file may guard stores to any other, so the unlock does depend on that volume.
Going on once the readers' leases have ended would give wrong answers. An outage of meta costs no host its leases, so when the volume returns, the lock's next holder could read its cached bytes before the stores arrive.
The wait would have to travel with the lock, and hold up the next holder's use of that volume, which takes a change of protocol.

**Test.** `test_stores_in_a_volume_that_is_down_do_not_hold_up_an_unlock_in_another` in `testing/regressions/test_grafts.py` is expected to fail.
