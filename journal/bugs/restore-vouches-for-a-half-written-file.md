# After a restore, a file that was half written at the backup syncs cleanly

**Status:** partly fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A job had written and synced 1 MiB of a checkpoint when the backup was taken. It wrote 5 MiB more, and closed the file. After a restore the file had 1 MiB, its `fsync` succeeded, and the restore listed no damage.
A restore loses what came after the backup, but nothing tells this file from a finished one.

**Found by.** An outside test of the recovery commands.

**Cause.** By reading: `record_unsynced_as_dropped` (`meta/src/restore/mod.rs`) marks only the files whose writer had unsynced writes at the backup.

**Fix.** The restore's survey sees every chunk and its length. A file that had an owner at the backup, and has bytes on the drives that the backup does not name, is listed. From level 8 it also counts as a log that has lost its tail, so its own sync or rename fails (`shows_unfinished` in `meta/src/restore/damage.rs`).

**Cost.** A log that one host was writing is reported too, until `sync FILE`. A backup cannot tell a log from a checkpoint, so the rename of a directory above fails only once. Our first version refused it for good, and made every running job's log unreadable.

**Left.** A backup does not say who has a file open, only who has a write lease. So this misses a file that several hosts were writing with everything synced, and one whose lease a reader had just recalled.
We first counted shared leases too. They outlast a `close`, so the random test of restores got an error for a finished file. The leader knows who has each file open for writing, and could log that when a backup begins.

**Test.** `test_a_file_that_its_writer_finished_after_the_backup_does_not_sync_cleanly_while_short` in `testing/regressions/test_restored_tails.py`. For what remains, `test_a_half_written_file_that_was_read_before_the_backup_does_not_sync_cleanly` is expected to fail.
