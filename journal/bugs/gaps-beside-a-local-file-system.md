# `fallocate` reserves nothing, a killed supervisor fails its jobs, and deadlocks go undetected

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** `fallocate` succeeds for more than the cluster can hold. After SIGKILL of a mount's supervisor, open descriptors give `ENOTCONN`.
Two processes that wait for each other's `fcntl` locks never get `EDEADLK`.

**Cause.** Space is taken only by writes. The serving process ends with its supervisor. Meta does not track who waits for whom.

**Fix.** Not yet attempted. Reserve space or refuse the call; keep a second holder of `/dev/fuse`; and search meta's waiters for a cycle.

**Test.** `test_open_files_survive_the_death_of_the_supervisor` in `testing/regressions/test_mount_recovery.py`;
`test_fallocate_does_not_promise_more_than_the_cluster_holds` and `test_a_deadlock_of_fcntl_locks_is_detected` in `testing/regressions/test_posix_gaps.py`.
