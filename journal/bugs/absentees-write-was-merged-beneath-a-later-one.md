# An absentee's unfinished write was merged although the chain had begun a later one

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** In the simulator, a chain resumed without a drive that had staged a write, began another write to the same chunk, and shrank to one member.
The absentee returned and its write was committed. A returning heir then replaced that with the later write, which was not built on it. Neither write had been
acknowledged, and nobody read the first in that run. Had the heir stayed away for longer, a reader could have seen bytes that then vanished.

**Found by.** The simulator.

**Cause.** An absentee is merged only if the chain has taken no write since it resumed. The manager asked only the members, though a write may be staged on an heir alone.
And if the chain had heirs, it went by a report that could be a second old.

**Fix.** The heirs and the unreconciled replicas count too, and the manager waits for a report that the member sent after it learnt of the pause.

**Test.** `an_absentees_staged_write_is_not_merged_beneath_a_later_one_that_a_lone_member_has_not_reported` in `crates/manager/src/planner/tests/restarts.rs`.
