# After a restore, a half-written checkpoint can be published with its directory

**Status:** open. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A job had written and synced 1 MiB of a shard when the backup was taken, and then wrote 5 MiB more. The restore listed the shard. `shutil.move` of its directory succeeded all the same, and published 1 MiB.

**Found by.** An outside test of the fixes to restores.

**Cause.** A backup cannot tell a log from a checkpoint, so [such a file counts as a log that has lost its tail](restore-vouches-for-a-half-written-file.md). Its directory's rename fails once, and the file stays readable. `shutil.move` then copies it.

**Attempt.** Counting it as any other loss kept it from being published, but made every running job's log unreadable after a restore.

**Fix.** None has been built. Log whether a file's owner only appends.

**Test.** `test_a_half_written_file_is_not_published_with_its_directory` in `testing/regressions/test_restored_tails.py` is expected to fail.
