# The guard left a mount whose supervisor was killed during an upgrade

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** A test that kills the supervisor during `catena remount` failed in about one run of three on a busy machine: the mount worked, but had no guard. Its calls could then have hung if it was killed. No release has had this.

**Found by.** A test that failed on a busy machine.

**Cause.** The guard exited once a single search of `/proc` had found no process with the device. A search takes time, and meanwhile the device can pass from processes that end to one that has only just started.

**Fix.** While the mount exists, the guard exits only after it has found no such process for 2 s.

**Test.** `test_open_files_survive_the_death_of_the_supervisor_at_any_time_in_a_remount` in `testing/regressions/test_mount_recovery.py`, which fails only now and then without the fix.
