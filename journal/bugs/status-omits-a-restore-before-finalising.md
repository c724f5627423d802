# The status omits files that a restore lost before the upgrade was finalised

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A backup was restored at format level 5, and some of its files had lost bytes. The upgrade was then finalised, and the files in doubt were accepted.
The lost bytes still gave `EIO`, but `catena status` reported no lost data and exited with 0. It made no difference which release had run the restore.

**Found by.** A check of the promises across an upgrade, on a lab.

**Cause.** Only a restore recorded lost chunks (`meta/src/tree/lost_chunks.rs`), and only from level 6. Nothing looked for them when the level rose.

**Fix.** If a volume has ever been restored, `catena upgrade finalise` runs the check of `catena fsck` on reaching level 6, and [records the missing chunks](status-omits-accepted-losses.md).
If that is interrupted or fails, `catena fsck` does the same.

**Cost.** On such a cluster the command takes as long as `catena fsck`, once. The level has risen by then.

**Test.** `test_the_status_reports_a_file_that_a_restore_lost_before_finalising` in `testing/regressions/test_finalising.py`. It needs `CATENA_PREVIOUS_BINARY`.
