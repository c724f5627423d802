# Valid calls fail while the mount can start no thread

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** On a machine that was short of process IDs, `ftruncate` gave `EINTR`, and a `pwrite` to a mapped page gave `EIO`. The cluster was healthy.

**Found by.** An outside check of the clients' record against the promises.

**Cause.** By reading: these calls each start a thread, and take the failure to start one for an answer. `mount/src/fuse/deadline.rs` reports it as a stall, and `mount/src/adapter/truncate.rs` as a request that may be the kernel's own.

**Fix.** None has been built. Tell a lack of threads from a stall and from an unknown caller, and wait until a thread can start or the caller is killed.

**Test.** `test_a_truncate_succeeds_or_waits_while_its_mount_can_start_no_thread` in `testing/regressions/test_refused_calls.py` is expected to fail.
