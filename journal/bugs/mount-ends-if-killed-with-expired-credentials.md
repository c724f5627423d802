# A mount ends if its serving process is killed while its credentials are expired

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** A mount's credentials expired, and its serving process was killed. The mount ended after about 30 s, and open files gave `ENOTCONN` after the renewal.
Without the kill, calls wait for the renewal.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** A starting process fails on expired credentials (`mount/src/serving.rs`), and the supervisor gives up on one that keeps failing.

**Fix.** A process that is restarted waits for valid credentials, and logs that.

**Cost.** None.

**Test.** `test_a_mount_that_crashes_with_expired_credentials_waits_for_their_renewal` in `testing/regressions/test_restarts_of_mounts.py`.
