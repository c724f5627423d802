# After a restore, a file that was half written at the backup syncs cleanly

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A job had written and synced 1 MiB of a checkpoint when the backup was taken. It wrote 5 MiB more, and closed the file. After a restore the file had 1 MiB, its `fsync` succeeded, and the restore listed no damage.
A restore loses what came after the backup, but nothing tells this file from a finished one.

**Found by.** An outside test of the recovery commands.

**Cause.** By reading: `record_unsynced_as_dropped` (`meta/src/restore/mod.rs`) marks only the files whose writer had unsynced writes at the backup.

**Fix.** The restore's survey sees every chunk and its length. A file that was being written at the backup, and has bytes on the drives that the backup does not name, is listed and gets dropped writes, as if its writer had died (`shows_unfinished` in `meta/src/restore/damage.rs`).

**Cost.** A log that was being written is reported too, until `sync FILE`.
A backup knows only of writers that hold a write lease. So a file whose lease a reader had recalled, and which had not been written again by the backup, counts as closed. Neither is anything left to see once the later chunks have been deleted.

**Test.** `test_a_file_that_its_writer_finished_after_the_backup_does_not_sync_cleanly_while_short` in `testing/regressions/test_restored_tails.py`.
