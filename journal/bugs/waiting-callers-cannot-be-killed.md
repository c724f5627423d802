# Some waiting callers cannot be killed

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** While meta was down, a process in `fsync` survived SIGKILL, and the Python package ignored Ctrl-C. During an outage SIGKILL also
fails for a hidden caller, and for a caller whose request a dead serving process had taken.

**Cause.** `fsync` commits on the caller's thread, shielded from interrupts. The mount cannot see whether a hidden caller's signal is fatal. A new
serving process answers nothing until it has reached the cluster.

**Fix.** Not yet attempted. Commit on a background thread, and wait for it interruptibly. Let a new serving process answer interrupts while it
connects. A hidden caller may need a change to the kernel.

**Test.** `test_fsync_can_be_killed_while_meta_is_down`, `test_ctrl_c_interrupts_the_packages_fsync_while_meta_is_down` and
`test_a_read_can_be_killed_during_an_outage` in `testing/regressions/test_client_stalls.py`. The documents also list a writer that is queued behind a
stalled one, but Linux 7.3 lets that be killed.
