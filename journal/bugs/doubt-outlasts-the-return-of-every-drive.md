# Files stay in doubt although every missing drive has returned

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** Two servers went down, and `catena trust --accept-data-loss` brought their chains back from an older copy. Both returned with their drives, three seconds apart.
Every chain got all its copies, but the files still gave `EIO` two minutes later. It depends on timing. 0.2.0 has the bug too.

**Found by.** The test that plays the operator, in 2 of 24 seeds.

**Cause.** By reading: after a reboot, a rollback is undone only once all its missing copies have been merged (`count_merges` in `manager/src/planner/rollbacks.rs`).
The chain takes writes again after the first. The second then has nothing newer, so it is refilled and never counts as merged (`evaluate_return` in `absentees.rs`). The chain lacks nothing, so `catena accept` should give the right bytes.

**Fix.** None has been built. An absentee that returns with nothing that the members lack could count as merged.

**Test.** None that fails every time. Seeds 14 and 22 of `testing/regressions/test_random_operator.py` have shown it.
