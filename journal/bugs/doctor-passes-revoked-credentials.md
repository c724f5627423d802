# `catena doctor` passes revoked credentials

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A machine had a server and a mount, whose `client.pem` was revoked. The mount's calls waited, and `catena doctor` called the file ok and exited with 0.
Another cluster's `admin.pem` passed too.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** The command connects with only one of the configured files (`catena/src/doctor/mod.rs`).

**Fix.** The command calls a manager with each file, and names any that is refused.

**Cost.** None.

**Test.** `test_the_doctor_finds_that_the_mounts_credentials_are_revoked` in `testing/regressions/test_false_health.py`.
