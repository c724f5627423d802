# A file that was only open at the backup is in doubt after a restore

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** A file was overwritten and synced before a backup, stayed open, and was never written again. After the restore it gave `EIO`.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** By reading: any overwrite in the write epoch that was open at the backup counts as a later change (`meta/src/restore/damage.rs`).

**Fix.** None has been built. Have a backup end the open write epochs.

**Test.** `test_a_file_that_was_only_open_at_the_backup_is_restored` in `testing/regressions/test_restores_beside_writers.py` is expected to fail.
