# Processes that wait for each other's `fcntl` locks never get `EDEADLK`

**Status:** partly fixed. **Kind:** hang. **Area:** other.

**How it showed.** Two processes each locked one byte, and waited for the other's for ever.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** Meta did not track who waits for whom.

**Fix.** When a process's waiting call arrives, meta follows the other processes' parked calls, and refuses the call if they lead back to it.
Waiters call again every second, so nothing needs to survive a failover. Only calls that are known to come from a process count, because any
thread can release an `flock` or open-file-description lock.

FUSE does not tell the two kinds of `fcntl` lock apart: `fuse_lk_fill` sends a scrambled owner, and only the flag `FUSE_LK_FLOCK`. The mount knows a process by its
system call. The process must also have only one thread: at first any counted, as on Linux, and chaos got `EDEADLK` for threads that each locked a file of their own.
**A process with several threads still waits for ever**, since a guess would fail correct programs. So does a cycle that spans volumes, which have separate meta servers, or that has over 256 processes. Linux gives up at ten.
The search also ends after 163,840 locks. Without that limit one user could make each search stall the volume for a quarter of a second.

**Cost.** The error comes after one or two seconds.

**Test.** `test_a_deadlock_of_processes_with_several_threads_is_detected` is expected to fail. For the fix: `test_a_deadlock_of_fcntl_locks_is_detected`, `test_threads_that_lock_unrelated_files_are_no_deadlock`, `test_a_deadlock_is_detected_by_a_new_meta_leader` and
`test_open_files_that_wait_for_each_other_are_no_deadlock` in `testing/regressions/test_posix_gaps.py`.
