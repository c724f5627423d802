# Schedules of removed directories use up the limit

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** After 128 directories with eight schedules each had been removed, nobody could add a schedule, and no command could show or remove
the old ones.

**Found by.** An independent review of meta.

**Cause.** A schedule was removed only when its next run failed, which could be years away.

**Fix.** Meta drops the schedules of removed directories before it counts the schedules against the limit.

**Test.** `test_the_schedules_of_removed_directories_do_not_count` in `testing/regressions/test_snapshot_limits.py`.
