# After a restore, a file that was half written at the backup syncs cleanly

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A job had written and synced 1 MiB of a checkpoint when the backup was taken. It wrote 5 MiB more, and closed the file. After a restore the file had 1 MiB, its `fsync` succeeded, and the restore listed no damage.
A restore loses what came after the backup, but nothing tells this file from a finished one.

**Found by.** An outside test of the recovery commands.

**Cause.** By reading: `record_unsynced_as_dropped` (`meta/src/restore/mod.rs`) marks only the files whose writer had unsynced writes at the backup.

**Fix.** The restore's survey sees every chunk and its length. A file that was open for writing at the backup, and has bytes on the drives that the backup does not name, is listed. From level 8 it also has dropped writes, so its sync or rename fails (`shows_unfinished` in `meta/src/restore/damage.rs`).
We first went by owners alone, which missed a file that several hosts were writing, and one whose lease a reader had just recalled. Shared leases outlast a `close`, so counting those gave errors for finished files. Now [the leader logs the open files](restored-half-file-passes-for-a-log.md) for each backup.
No leader takes part in a backup `--from-store`, and storing the list all the time would make each `open` for writing wait for a commit. So there any file that has grown since, or has had a hole filled, counts as a save that was open. Such a backup begins with an empty page, so that a list which another backup left in the store is ignored.
Our first version of this also listed a file that had been truncated before the backup, because its chunk keeps the cut bytes until the next write. Such a chunk now counts only if it has been trimmed since. Nor do the chunks of a later era count: no descriptor can write after a restore.

**Cost.** A log that one host was writing is reported too, until `sync FILE`. The rename of a directory above a log fails only once.
A host that died before a meta failover has missed it too. For the hour that its session lasts, backups then lack a whole list, so a restore reports every file that has grown.
With `--from-store`, a file that was opened after the backup and extended is reported too, and a log counts as a save: its directory cannot be renamed until `sync FILE`.

**Test.** In `testing/regressions/test_restored_tails.py`: `test_a_file_that_its_writer_finished_after_the_backup_does_not_sync_cleanly_while_short`, `test_a_half_written_file_that_was_read_before_the_backup_does_not_sync_cleanly` and `test_a_file_that_two_hosts_had_half_written_fails_its_sync_unless_they_only_append`.
For `--from-store`: `test_a_half_written_file_in_a_copy_of_the_store_does_not_sync_cleanly` and `test_a_copy_of_the_store_lets_no_short_file_be_published_and_spares_the_others`.
