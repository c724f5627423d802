# A backup by the previous release's command takes every half-written file for a log

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** The `catena backup` of 0.4.0 succeeded on a cluster at format level 8, while a shard was half written. After a restore the shard was listed, but `shutil.move` published it with its directory. With this release's command the move fails.

**Found by.** An outside test of the recovery commands.

**Cause.** Only this release's command asks the leader to log the open files (`is_for_last_page` in `catena/src/backup/mod.rs`). Without that list, a restore goes by owners and takes each file for a log, as it does for [a copy of the store](restore-vouches-for-a-half-written-file.md).
The older command does not check the format level, and the guide to upgrading does not mention the operator's machine. By reading, a backup from before finalising has the same effect.

**Fix.** None has been built. The leader could log the open files at every request to keep chunks, as well as before the last page.

**Test.** `test_a_half_written_file_in_an_older_commands_backup_is_not_published` in `testing/regressions/test_gaps_in_backups.py` is expected to fail.
