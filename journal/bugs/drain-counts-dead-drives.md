# A drain counts dead drives as failure domains

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** One of four servers had only a dead drive. A drain of another was accepted, and never ended. After a restart of the draining server, every chain stayed at two copies.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** `check_room_without` in `manager/src/planner/admin.rs` counts drives that have failed, and a draining drive rejoins only a chain that takes no writes.

**Fix.** A drain counts only the drives that have not failed. A draining drive returns to a chain in which no other can take its place.

**Cost.** None.

**Test.** `test_a_drain_that_would_leave_two_working_servers_is_refused` in `testing/regressions/test_recovery_commands.py`, and
`a_draining_server_returns_to_the_chains_in_which_nothing_can_replace_it` in `crates/manager/src/planner/tests/failures.rs`.
