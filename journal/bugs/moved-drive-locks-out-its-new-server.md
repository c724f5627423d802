# Moving a drive, as documented, locks out the server that gets it

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A drive was pulled from a running server and listed in another. The manager refused that second server, with all its drives, for as
long as the first one ran.

**Found by.** An independent review of the control plane.

**Cause.** The manager counts a drive as in use although its old server reports it as failed.

**Fix.** A server is no rival for a drive that it reports as failed: that target never serves again. A table restore, too, gives the drive to the
server in which it works. Two servers that each have a working copy of one drive are still a mistake, for which the second is refused.

**Test.** `a_drive_moves_while_its_old_server_runs_and_a_restore_leaves_it_there` in `crates/manager/src/planner/tests/restores.rs`, and
`test_a_drive_can_be_moved_while_its_old_server_runs` in `testing/regressions/test_operators_commands.py`.
