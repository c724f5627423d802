# The mount resumes a job that a scheduler has suspended

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A job had stored to a mapping, and was suspended with `SIGSTOP`. The serving process stalled for 12 s. Afterwards the job was running. In 0.3.0 it stayed suspended.

**Found by.** An outside test of the guards between users.

**Cause.** The supervisor [pauses](../paused-mappers.md) the job by tracing it, which turns its state from `T` to `t`. The serving process wakes, pauses it too, and cannot trace it. It spares only the state `T` (`mount/src/fuse/paused/hold.rs`), so it sends `SIGSTOP`, and later `SIGCONT`.

**Fix.** A pause leaves its tracee's stop unread, so `/proc` still shows whether a signal caused it. A process with any thread in such a stop gets no signal.
Nor does one that is runnable while its tracer waits in `PTRACE_SEIZE`: a stopped thread must run once to be seized, which took over 100 ms on a busy machine.
And if a `SIGSTOP` from somebody else is waiting when a pause ends, the mount sends no `SIGCONT`, which would discard it.

**Limit.** A debugger reads the stop, so a job that was suspended under one looks as if only the debugger had stopped it.

**Test.** `test_a_suspended_job_stays_suspended_through_two_pauses` in `testing/regressions/test_paused_mappers.py`. Two earlier drafts raced a supervisor with its serving process, and showed the bug in none of six runs. This one has two mounts pause one job.
