# One destroyed drive lost a chain whose other drives had every acknowledged write

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A chain was down to one member, or had just been taken over after a power cut, with a write in flight. That member's drive was destroyed. The other two returned intact, but only `catena abandon` was left, which erased them. If the member merely rebooted, the chain waited for `catena trust` although all its drives were up.

**Found by.** An independent review of the control plane, and the outside check of the promises.

**Cause.** The only member must have its heirs dropped before it commits anything. It asked for that as soon as any joiner started, and the manager then treated the heirs like members that were evicted long ago.

**Fix.** A spare now copies all that is committed before the member asks, so the heirs stay for nearly the whole rebuild. Heirs that are dropped stay on record as *former holders* until the chain takes writes again.
They are compared when the member reboots, and `catena trust` lets one take over if the member is lost. That takes an operator, because it can undo a write that was never acknowledged but has been read.
An unproven chain has served no reads, so there the other holders take over by themselves once the member has been replaced or forgotten.
`catena trust --accept-data-loss` brings a chain back from any other copy. `catena abandon` names the copies that it would erase, and refuses chains that have a former holder up.

**Cost.** A spare makes a second, short pass. The messages gain `Admin::TrustOlderCopies` and three fields of the status. The stored record is unchanged: a former holder is an entry among the absentees, which the previous release drops.

**Test.** `dropped_heirs_bring_the_chain_back_at_the_operators_word_and_cannot_be_abandoned` and its neighbours in `crates/manager/src/planner/tests/outages.rs`, `a_spare_copies_all_that_is_committed_before_the_heirs_are_dropped` in `crates/chain/tests/scenarios/main.rs`, `test_a_chain_outlives_its_last_member` in `testing/regressions/test_outages.py`, and the planted bug `DroppedHeirForgotten`.
