# Some waiting callers cannot be killed

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** While meta was down, a process in `fsync` survived SIGKILL, and the Python package ignored Ctrl-C. During an outage SIGKILL also
fails for a hidden caller, and for a caller whose request a dead serving process had taken.

**Cause.** `fsync` committed on the caller's thread, shielded from interrupts. The mount cannot see whether a hidden caller's signal is fatal. A new
serving process answers nothing until it has reached the cluster.

**Fix.** The commit of a sync, a close, a rename, a link or a shutdown now runs on another thread, and so do a close's unlocks. The caller waits for it interruptibly.

**Still open.** `FUSE_INTERRUPT` does not name the signal, and the kernel waits unkillably for a request that the mount has received. So for a hidden caller the mount could only
give `EINTR` at every signal, which programs do not expect from a file. The dead serving process's callers have not been attempted. A truncate or a write that must first commit also still waits for meta.

**Cost.** Each such commit is handed to another thread.

**Test.** `test_fsync_can_be_killed_while_meta_is_down` and `test_ctrl_c_interrupts_the_packages_fsync_while_meta_is_down` in `testing/regressions/test_client_stalls.py`.
`test_a_read_can_be_killed_during_an_outage` there is expected to fail.
