# The status omits files that a restore lost before the upgrade was finalised

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A backup was restored at format level 5, and some of its files had lost bytes. The upgrade was then finalised, and the files in doubt were accepted.
The lost bytes still gave `EIO`, but `catena status` reported no lost data and exited with 0. It made no difference which release had run the restore.

**Found by.** A check of the promises across an upgrade, on a lab.

**Cause.** Only a restore records lost chunks (`meta/src/tree/lost_chunks.rs`), and only from level 6. Nothing looks for them when the level rises.

**Fix.** None has been built. At level 6, a volume that was restored earlier could compare its tree with the chains once.

**Test.** `test_the_status_reports_a_file_that_a_restore_lost_before_finalising` in `testing/regressions/test_finalising.py` is expected to fail. It needs `CATENA_PREVIOUS_BINARY`.
