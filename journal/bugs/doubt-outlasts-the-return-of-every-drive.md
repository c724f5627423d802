# Files stay in doubt although every missing drive has returned

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** Two servers went down, and `catena trust --accept-data-loss` brought their chains back from an older copy. Both returned with their drives, three seconds apart.
Every chain got all its copies, but the files still gave `EIO` two minutes later. It depends on timing. 0.2.0 has the bug too.

**Found by.** The test that plays the operator, in 2 of 24 seeds.

**Cause.** After a reboot, a rollback is undone only once all its missing copies have been merged (`count_merges` in `manager/src/planner/rollbacks.rs`).
The chain takes writes again after the first. The second then has nothing newer, so it is refilled, and it never counted as merged.

**Fix.** The last missing copy counts as merged if it reports no version that the members lacked when the chain resumed.

**Cost.** None. A drive that has ever been found to be an old copy does not count, because its list of staged versions proves nothing. Its files need `catena accept`.
A last copy that has a staged write of its own is kept for `catena lost-writes`, and only `--merge` then ends the doubt. Seed 14 met that case next, because its operator always discarded such a copy.

**Test.** `test_a_doubt_ends_if_the_last_rebooted_drive_returns_after_the_chain_was_written` in `testing/regressions/test_ends_of_doubts.py`.
