# The mount resumes a job that a scheduler has suspended

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A job had stored to a mapping, and was suspended with `SIGSTOP`. The serving process stalled for 12 s. Afterwards the job was running. In 0.3.0 it stayed suspended.

**Found by.** An outside test of the guards between users.

**Cause.** The supervisor [pauses](../paused-mappers.md) the job by tracing it, which turns its state from `T` to `t`. The serving process wakes, pauses it too, and cannot trace it. It spares only the state `T` (`mount/src/fuse/paused/hold.rs`), so it sends `SIGSTOP`, and later `SIGCONT`.

**Fix.** One was built: a pause leaves its tracee's stop unread, so that `/proc` still shows whether a signal caused it, and such a process gets no signal. It was left out, because its test did not pass reliably.

**Test.** None, because the two pauses' overlap has not been forced: two drafts of a test showed the bug in none of six runs.
