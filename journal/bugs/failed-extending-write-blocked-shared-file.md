# A killed or failed write that extended a shared file blocked it on every host

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A process was killed, or got `ENOSPC`, while it extended a shared file. The host's next write never returned, and nor did other hosts' appends and reads.

**Found by.** An independent review of the write path.

**Cause.** The failed write kept its reservation until the host abandoned its shared lease, which waited for the host's calls in progress. The next write was such a call, and waited at meta for that reservation.

**Fix.** A failed write begins to give up the shared lease at once, and [reports the failure](full-cluster-hung-shared-checkpoint.md) without waiting for other calls.

**Test.** `an_interrupted_write_that_extends_a_shared_file_blocks_no_later_call` in `crates/catena/tests/files/progress.rs`.
`testing/regressions/test_shared_files_under_faults.py` plays the same fault at random, on mounts.
