# Schedules of removed directories use up the limit

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** After 128 directories with eight schedules each had been removed, nobody could add a schedule, and no command could show or remove
the old ones.

**Cause.** A schedule is removed only when its next run fails, which may be years away.

**Fix.** Not yet attempted. Remove a directory's schedules with the directory.

**Test.** `test_the_schedules_of_removed_directories_do_not_count` in `testing/regressions/test_snapshot_limits.py`.
