# A backup by the previous release's command takes every half-written file for a log

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** The `catena backup` of 0.4.0 succeeded on a cluster at format level 8, while a shard was half written. After a restore the shard was listed, but `shutil.move` published it with its directory. With this release's command the move fails.

**Found by.** An outside test of the recovery commands.

**Cause.** Only this release's command asks the leader to log the open files (`is_for_last_page` in `catena/src/backup/mod.rs`). Without that list, a restore goes by owners and takes each file for a log, as it does for [a copy of the store](restore-vouches-for-a-half-written-file.md).
The older command does not check the format level, and the guide to upgrading does not mention the operator's machine. By reading, a backup from before finalising has the same effect.

**Fix.** If a backup at level 8 has no list, the restore takes every file that has grown since for a save that was open, as for a copy of the store. Below level 8 a volume records no open files, and a backup from then is restored as before.

**Cost.** The logs in such a backup count as saves too, until `sync FILE`.

**Test.** `test_a_half_written_file_in_an_older_commands_backup_is_not_published` in `testing/regressions/test_gaps_in_backups.py`.
