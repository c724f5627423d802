# An heir that had yet to be compared replaced an absentee's merged write

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** In a test of the planner, a chain had two outages. After the second, one member returned, and an operator trusted it. The absentee of the first outage returned, its write was merged,
and the chain served again. When the heir of the second returned, its write was merged too. That write was not built on the first, so bytes that had been read would have vanished.
The same happened with no operator, if the manager failed over after the second outage.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** [The earlier fix](dead-heirs-write-replaced-a-merged-one.md) kept an heir that might have more than the member, as it might after `catena trust`, or as far as a new manager knows.
The heir became an absentee only when the chain resumed, after the merge, so the chain seemed to have taken no write without it.

**Fix.** The unreconciled replicas become absentees when the other absentee takes the chain over, with the version from before the merge. So the merge counts as a write.

**Cost.** Such a replica's writes are no longer merged by themselves. If it has committed one, its copy is kept for `catena lost-writes --merge`. One that it has only staged is dropped, with the warning that writes may have been lost.

**Test.** `an_heir_that_was_never_compared_does_not_replace_an_absentees_merged_write` in `crates/manager/src/planner/tests/restarts.rs`.
