# A backup misses the open files of a host that is cut off

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A checkpoint had one synced chunk, and another host had read it. Its writer's host was cut off until its lease had ended, and a backup was taken. The host returned, and its job finished the file without an error.
After a restore the file had one chunk, was not listed, and could be synced and linked. The same follows a backup that a new leader serves before that host has rejoined. Without the partition, the file is listed.

**Found by.** An outside test of the recovery commands.

**Cause.** `record_open_files` (`meta/src/volume/open_at_backup.rs`) goes by owners, and by the holds that are marked as writers'. An expiry clears that mark (`Hold::expire`), and a new leader has none until the host rejoins.

**Fix.** A session remembers which files it had open for writing when it expired, and the backup lists those. While some session has yet to join this leader, the list says that it is partial. The restore then takes any unlisted file that has grown for a save, [as with a copy of the store](restore-vouches-for-a-half-written-file.md).
Waiting for such a session would hold up backups for an hour.

**Cost.** After a failover, backups are partial until each silent host has returned or its session has ended. Restoring one also reports files that were opened after it and extended.

**Test.** `test_a_file_whose_writer_was_cut_off_at_the_backup_does_not_pass_for_whole` in `testing/regressions/test_gaps_in_backups.py`.
