# After a restore, a rename publishes a file that was half written at the backup

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A checkpoint was being written during a backup, and was still open at the restore. The restore did not list it.
A rename then succeeded, on the writer's host or on another, and published it without its tail.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** By reading: the restore forgets that the file had a writer with unsynced bytes (`meta/src/restore/mod.rs`), and the client fails only the descriptors (`client/src/lease.rs`).

**Fix.** None has been built. Record dropped writes for such a file, as for a dead host's, and list it.

**Test.** `test_a_file_that_was_half_written_at_the_backup_is_not_published_short` in `testing/regressions/test_restores_beside_writers.py` is expected to fail.
