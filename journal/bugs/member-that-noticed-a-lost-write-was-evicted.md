# The members that noticed a lost write were evicted

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A head had lost a write, and built the next one on the version before. The two members that had the write were evicted in turn, and refilled from the head.

**Found by.** A test of misdirected writes, on a lab.

**Cause.** A member whose chunk was not the base of a write always took itself for the broken one.

**Fix.** A drive can lose a version but cannot invent one. So a member whose version is newer than the head's tells the manager, which evicts the members before it. A write names the head's tombstone too, so that a lost deletion is judged in the same way.
If the head has no version at all, the member that has the chunk stays unless two members lack it.

**Cost.** One optional field in each forwarded write. A manager of the previous release still evicts the member that noticed.

**Test.** `the_member_that_notices_a_lost_write_says_whether_it_has_that_write` in `crates/chain/tests/scenarios/main.rs`, and `a_member_that_has_a_write_which_the_head_has_lost_stays_and_the_head_leaves` in `crates/manager/src/planner/tests/failures.rs`.
