# A drive that was restored twice passed as proven, and served old data

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A drive's block device was restored to an early snapshot. That was noticed, and the drive caught up. Later, with all servers stopped but not rebooted, it was restored to a newer snapshot, and its server started first.
A read then missed a synced write, until a second server returned. The previous release does the same.

**Found by.** An outside tester of the data path.

**Cause.** The first restore took the commit watermark and the manager's record back to the early snapshot's commit sequence. The newer snapshot had a higher one, so it looked as if it had lost nothing.

**Fix.** Whenever a drive gets a new token, it first changes the time of its identity file, durably. That time is already part of the token, so every earlier snapshot now opens as unproven.
At first only the file's owner could do that, so a server that could only write the file was unproven after every restart. The right to write it is now enough.

**Cost.** One more sync when a drive first opens after a reboot or a restore. No format changes.

**Test.** `test_a_drive_that_is_restored_to_one_snapshot_and_then_to_a_later_one_serves_nothing_stale` in `testing/regressions/test_outages.py`, and
`a_drive_keeps_its_continuity_token_although_another_user_owns_its_identity_file` in `crates/chunks/src/tests/behaviour.rs`.
