# `fallocate` reserves nothing, a killed supervisor fails its jobs, deadlocks go undetected, and a corrupt frozen chunk blocks writes

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** `fallocate` succeeds for more than the cluster can hold. After SIGKILL of a mount's supervisor, open descriptors give `ENOTCONN`.
Two processes that wait for each other's `fcntl` locks never get `EDEADLK`. A file cannot be appended to if a block of its last chunk is corrupt on
every drive, and a snapshot has frozen that chunk.

**Cause.** Space is taken only by writes. The serving process ends with its supervisor. Meta does not track who waits for whom. The first write to a
frozen chunk copies all of it, and the copy fails at the corrupt block.

**Fix.** Not yet attempted. Reserve space or refuse the call; keep a second holder of `/dev/fuse`; search meta's waiters for a cycle; and copy a lost
block as lost.

**Test.** `test_open_files_survive_the_death_of_the_supervisor` in `testing/regressions/test_mount_recovery.py`;
`test_fallocate_does_not_promise_more_than_the_cluster_holds`, `test_a_deadlock_of_fcntl_locks_is_detected` and
`test_a_file_can_be_extended_although_a_block_of_its_frozen_last_chunk_is_lost` in `testing/regressions/test_posix_gaps.py`.
