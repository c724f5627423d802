# `catena lost-writes --merge` leaves the merged files in doubt

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** Two drives lost a write in a power cut, and were trusted. The third returned, and was merged. The file still gave `EIO`, and the status said that data was lost, until `catena accept`.
The bytes were then right.

**Found by.** The outside check of the promises.

**Cause.** `count_merges` in `manager/src/planner/rollbacks.rs` undoes a rollback only for a drive that can prove that it is current, which a rebooted one cannot.
It treats an operator's merge like an automatic one.

**Fix.** The operator's order counts as the second opinion that a rebooted drive needs. The rollback is undone once the last of the missing copies has been merged, unless that is an old copy.

**Cost.** None.

**Test.** `test_a_merge_ends_the_doubt_although_the_drive_with_the_writes_has_rebooted` in `testing/regressions/test_needless_doubts.py`.
