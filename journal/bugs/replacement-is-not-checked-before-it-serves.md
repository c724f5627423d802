# A remount succeeds although the new process cannot serve

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** A mount ran under a filter that refuses `close_range`, as older kernels and container profiles do. A fresh mount is refused there, but an upgrade in place exited with 0, and reads then gave `ENOSYS`.
A mount that ad02260 had started gave `ENOTCONN` for every call after its second upgrade in place, because that supervisor does not say where the mount is.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** Only a mount's first process checks that it can make its own calls (`mount/src/serving.rs`).

**Fix.** A replacement tries those system calls before the old process lets go. It also refuses to serve under a supervisor that does not say where the mount is, which then runs the old program again.

**Cost.** A thread and three system calls in each remount.

**Test.** `test_a_remount_to_a_process_that_cannot_serve_leaves_a_working_mount` in `testing/regressions/test_restarts_of_mounts.py`. The refusal of a supervisor from ad02260 has no test, since it needs that release.
