# A schedule deletes a snapshot after `--stop` has returned

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A snapshot was listed after the schedule had been stopped, and was gone some seconds later.

**Found by.** An independent review of meta.

**Cause.** The schedule's deletion was waiting for a host that had read the snapshot, and was resumed without a look at the schedule.

**Fix.** Before each attempt of a scheduled call, meta checks that the schedule still asks for that very call.

**Test.** `test_a_stopped_schedule_deletes_no_snapshot` in `testing/regressions/test_snapshot_limits.py`.
