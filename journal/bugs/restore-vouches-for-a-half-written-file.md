# After a restore, a file that was half written at the backup syncs cleanly

**Status:** partly fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A job had written and synced 1 MiB of a checkpoint when the backup was taken. It wrote 5 MiB more, and closed the file. After a restore the file had 1 MiB, its `fsync` succeeded, and the restore listed no damage.
A restore loses what came after the backup, but nothing tells this file from a finished one.

**Found by.** An outside test of the recovery commands.

**Cause.** By reading: `record_unsynced_as_dropped` (`meta/src/restore/mod.rs`) marks only the files whose writer had unsynced writes at the backup.

**Fix.** The restore's survey sees every chunk and its length. A file that was open for writing at the backup, and has bytes on the drives that the backup does not name, is listed. From level 8 it also has dropped writes, so its sync or rename fails (`shows_unfinished` in `meta/src/restore/damage.rs`).
We first went by owners alone, which missed a file that several hosts were writing, and one whose lease a reader had just recalled. Shared leases outlast a `close`, so counting those gave errors for finished files. Now [the leader logs the open files](restored-half-file-passes-for-a-log.md) for each backup.

**Cost.** A log that one host was writing is reported too, until `sync FILE`. The rename of a directory above a log fails only once.

**Left.** No leader takes part in a backup `--from-store`, so that still goes by owners, and takes every file for a log. To cover it, each `open` for writing would have to wait for a commit.

**Test.** In `testing/regressions/test_restored_tails.py`: `test_a_file_that_its_writer_finished_after_the_backup_does_not_sync_cleanly_while_short`, `test_a_half_written_file_that_was_read_before_the_backup_does_not_sync_cleanly` and `test_a_file_that_two_hosts_had_half_written_fails_its_sync_unless_they_only_append`.
For what remains, `test_a_half_written_file_in_a_copy_of_the_store_does_not_sync_cleanly` is expected to fail.
