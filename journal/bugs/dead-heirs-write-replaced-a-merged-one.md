# A dead heir's unfinished write replaced an absentee's merged one

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** In a test of the planner, an heir staged a write and died before it had reported it. An absentee returned, its write was merged, and the chain served again.
When the heir returned, its write was merged too. That write was not built on the first, so bytes that had been read would have vanished.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** [The earlier fix](absentees-write-was-merged-beneath-a-later-one.md) goes by the heir's last report, which may be a second old, and which a new manager does not have.
The absentee's takeover then made the heir an unreconciled replica, whose staged writes count.

**Fix.** The heirs are dropped when an absentee takes the chain over. The member has all that they have committed, so what only they have staged was never acknowledged or read.
[If the manager cannot show that](uncompared-heir-replaced-a-merged-write.md), they become absentees.

**Test.** `a_write_that_a_dead_heir_never_reported_does_not_replace_an_absentees_merged_one` in `crates/manager/src/planner/tests/restarts.rs`.
