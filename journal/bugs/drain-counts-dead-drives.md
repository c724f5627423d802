# A drain counts dead drives as failure domains

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** One of four servers had only a dead drive. A drain of another was accepted, and never ended. After a restart of the draining server, every chain stayed at two copies.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: `check_room_without` in `manager/src/planner/admin.rs` counts drives that have failed, and a draining drive rejoins only a chain that takes no writes.

**Fix.** None has been built. Count only working drives, and let a draining drive rejoin a chain that has no other candidate.

**Test.** `test_a_drain_that_would_leave_two_working_servers_is_refused` in `testing/regressions/test_recovery_commands.py` is expected to fail.
