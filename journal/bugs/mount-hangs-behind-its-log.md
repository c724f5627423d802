# A mount hangs if its log does not drain

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A mount logged to a full pipe, and the meta leader was killed. Calls still hung after 95 s. The lease was lost, and a write that had returned was dropped.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** Only servers queue their logs (`catena/src/logging.rs`), and the thread that keeps a session alive logs.

**Fix.** A mount queues its log as servers do.

**Cost.** A thread in each of the mount's processes. Once 4,096 lines are waiting, further ones are dropped.

**Test.** `test_a_mount_whose_log_does_not_drain_outlives_a_restart_of_meta` in `testing/regressions/test_restarts_of_mounts.py`.
