# After a restore, a rename publishes a file that was half written at the backup

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A checkpoint was being written during a backup, and was still open at the restore. The restore did not list it.
A rename then succeeded, on the writer's host or on another, and published it without its tail.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** The restore forgets that the file had a writer with unsynced bytes (`meta/src/restore/mod.rs`), and the client fails only the descriptors (`client/src/lease.rs`).

**Fix.** The restore records dropped writes for each file that had an owner with unsynced writes, a range lease or early appends at the backup, as for a dead host's. It does not list the file, whose synced bytes are intact and can be read.

**Cost.** A rename or a link of such a file gives `EIO` until a sync has reported the loss, or the file is emptied.

**Test.** `test_a_file_that_was_half_written_at_the_backup_is_not_published_short` in `testing/regressions/test_restores_beside_writers.py`.
