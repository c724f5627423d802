# After a restore, a half-written checkpoint could be published with its directory

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A job had written and synced 1 MiB of a shard when the backup was taken, and then wrote 5 MiB more. The restore listed the shard. `shutil.move` of its directory succeeded all the same, and published 1 MiB.

**Found by.** An outside test of the fixes to restores.

**Cause.** A backup could not tell a log from a checkpoint, so [such a file counted as a log that has lost its tail](restore-vouches-for-a-half-written-file.md). Its directory's rename failed once, and the file stayed readable. `shutil.move` then copied it.
Our first attempt counted every such file as a save, which made every running job's log unreadable.

**Fix.** Before a backup reads its last page, the leader logs which files are open for writing, and which of those have a descriptor that appends (`meta/src/volume/open_at_backup.rs`). The others get dropped writes of the full kind, so their rename stays refused.
We first logged them when the backup began. But its tree is that of its end, so an outside test found a save that began meanwhile unlisted.

**Cost.** Two small records for each such file in each backup, and a second read of the last page. A log that is written without `O_APPEND`, or is opened in the round trip before the last page, counts as a save: its directory cannot be renamed until `sync FILE`.

**Test.** `test_a_half_written_file_is_not_published_with_its_directory` and `test_a_backup_knows_the_files_that_are_opened_while_it_reads` in `testing/regressions/test_restored_tails.py`.
