# A second restore from one backup puts unchanged files in doubt

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** `catena restore table` and `catena restore volume` were run twice. About 25 of 60 unchanged files then gave `EIO`, and the restore listed none of them.
Each had been overwritten once, before the backup.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** The first restore's announcement is taken for a rollback to the beginning of time (`manager/src/planner/rollbacks.rs`).
The survey knows no rollback that is later than the backup (`meta/src/restore/survey.rs`).

**Fix.** An announcement on a chain that has never been rolled back leaps to an odd multiple of 2^32, and a rollback to an even one (`types/src/rollback.rs`). A table restore from a backup of format level 6 tells them apart.
An even leap that the backup does not know may hide a real rollback, and still counts as one. A volume restore now learns the rollbacks before its survey, and so lists the files that they put in doubt.

**Cost.** A chain can be rolled back 8,191 times in an era, which is half as often.

**Test.** `test_a_second_restore_from_one_backup_keeps_the_unchanged_files` in `testing/regressions/test_restores_beside_writers.py`.
