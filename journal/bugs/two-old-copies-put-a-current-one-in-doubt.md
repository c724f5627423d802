# Files give `EIO` after two drives have lost writes, although the third has them all

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** All servers lost power just after a synced overwrite, and two drives of the chain lost their last writes. All three came back together, and no operator acted.
In one run of four, the status said `DATA LOST` and the files gave `EIO`. Such files have their latest bytes after `catena accept`. The documents promise that calls only wait for the third drive.

**Found by.** The outside check of the promises.

**Cause.** It depends on whether a heartbeat has reported the lost commits. If so, the manager knows that two drives are old copies, and the third cannot prove after a reboot that it is current.
`roll_back_if_others_are_old` in `manager/src/planner/reconcile.rs` then records a rollback that no merge can undo. It covers the files that were being written at the power cut.

**Fix.** None has been built. The same rule keeps old bytes from being served if all three drives have lost writes, so it cannot just be removed. A writer that has survived could vouch for the versions that it was confirmed.

**Test.** `test_a_write_that_two_drives_are_known_to_have_lost_is_read_from_the_third` in `testing/regressions/test_old_copies_beside_a_current_one.py` is expected to fail.
