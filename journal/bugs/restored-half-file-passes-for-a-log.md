# After a restore, a half-written checkpoint could be published with its directory

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A job had written and synced 1 MiB of a shard when the backup was taken, and then wrote 5 MiB more. The restore listed the shard. `shutil.move` of its directory succeeded all the same, and published 1 MiB.

**Found by.** An outside test of the fixes to restores.

**Cause.** A backup could not tell a log from a checkpoint, so [such a file counted as a log that has lost its tail](restore-vouches-for-a-half-written-file.md). Its directory's rename failed once, and the file stayed readable. `shutil.move` then copied it.
Our first attempt counted every such file as a save, which made every running job's log unreadable.

**Fix.** When a backup begins, the leader logs which files are open for writing, and which of those have a descriptor that appends (`meta/src/volume/open_at_backup.rs`). The others get dropped writes of the full kind, so their rename stays refused.

**Cost.** Two small records for each such file in each backup. A log that is written without `O_APPEND`, or was opened while the backup was being read, counts as a save: its directory cannot be renamed until `sync FILE`.

**Test.** `test_a_half_written_file_is_not_published_with_its_directory` in `testing/regressions/test_restored_tails.py`.
