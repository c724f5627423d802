# A second restore from one backup puts unchanged files in doubt

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** `catena restore table` and `catena restore volume` were run twice. About 25 of 60 unchanged files then gave `EIO`, and the restore listed none of them.
Each had been overwritten once, before the backup.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** By reading: the first restore's announcement is taken for a rollback to the beginning of time (`manager/src/planner/rollbacks.rs`).
The survey knows no rollback that is later than the backup (`meta/src/restore/survey.rs`).

**Fix.** None has been built. Let a chain's version tell an announcement from a rollback, and learn the rollbacks before the survey.

**Test.** `test_a_second_restore_from_one_backup_keeps_the_unchanged_files` in `testing/regressions/test_restores_beside_writers.py` is expected to fail.
