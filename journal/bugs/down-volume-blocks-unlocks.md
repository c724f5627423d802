# A volume that is down blocks unlocks in the others

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A host had stored to a mapping in volume 1, whose meta server then died. Its unlock of a file in volume 0 waited until that server was back, and so did another host's request for the lock.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** An unlock first publishes the stores of every mapped file of its host (`client/src/locks.rs`, `client/src/write/stores.rs`).

**Fix.** None has been built. Do not wait for a volume that has no leader, once its readers' leases have ended and they wait too.

**Test.** `test_stores_in_a_volume_that_is_down_do_not_hold_up_an_unlock_in_another` in `testing/regressions/test_grafts.py` is expected to fail.
