# `F_SETLKW` gives `EINTR`, and its process has the lock

**Status:** fixed. **Kind:** hang or crash. **Area:** writes, locks and syncs.

**How it showed.** A process asked for a free lock with a timeout, just as meta was restarted. The call gave `EINTR`, and other hosts then waited until that process closed the file.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** By reading: after a rejoin, a granted lock is asked for again (`client/src/locks.rs`). That round can be interrupted, and nothing undoes the grant.

**Fix.** A request that fails after meta has granted it unlocks whatever its owner did not hold before.

**Test.** `test_a_lock_whose_wait_was_interrupted_at_a_restart_of_meta_is_not_held` in `testing/regressions/test_unrelated_waits.py`.
