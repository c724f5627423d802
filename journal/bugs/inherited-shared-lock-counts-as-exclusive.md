# A shared lock from before an upgrade counts as exclusive

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A job took a shared `flock` on its data set under release 0.2.0. The cluster was upgraded and finalised. The host was then cut off, and another host took the lock.
Once the partition had ended, the job's write of an unrelated checkpoint gave `EIO`, which only the loss of an exclusive lock should cause. A job that had taken its shared lock after the upgrade wrote its checkpoint.

**Found by.** Tests of upgrades beside faults, on a lab.

**Cause.** Release 0.2.0 does not save a lock's kind for its successor. `HeldLocks::restore` (`client/src/handle/locks.rs`) takes every inherited lock for exclusive, unless a `SavedSharer` record says otherwise, and only releases from 0.3.0 on write those.

**Fix.** A mount that release 0.2.0 began, or is serving, is [not taken over](../oldest-release.md). That entry describes the one history that the check cannot see.

**Test.** `test_a_job_that_loses_a_shared_lock_after_an_upgrade_can_write_other_files` in `testing/regressions/test_locks_across_upgrades.py` upgrades from 0.3.0.
For the refusal, `test_a_mount_with_a_process_from_before_the_previous_release_is_not_taken_over` in `testing/regressions/test_inherited_mounts.py`.
