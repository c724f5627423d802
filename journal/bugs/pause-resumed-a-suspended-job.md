# The mount resumed a job that a scheduler had suspended

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A job had stored to a mapping, and was suspended with `SIGSTOP`. The serving process stalled for 12 s. Afterwards the job was running.

**Found by.** An outside test of the guards between users.

**Cause.** The supervisor [paused](../paused-mappers.md) the job by tracing it, which turns its state from `T` to `t`. The serving process woke, paused it too, and could not trace it. It spared only the state `T`, so it sent `SIGSTOP`, and later `SIGCONT`.

**Fix.** A pause leaves its tracee's stop unread, so `/proc` still shows whether a signal caused it. Such a process gets no signal either. Nor does it while it is woken only to stop again, as when its tracer ends.

**Test.** `test_a_suspended_job_stays_suspended_when_both_of_the_mounts_processes_pause_it` in `testing/regressions/test_paused_mappers.py`.
