# After `catena restore table`, a drive with a leftover copy could not be drained

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** The table was restored while a server still had copies of chains that had been rebuilt elsewhere. The cluster was healthy, but the server kept those copies, and `catena drain --wait` never ended.

**Found by.** An outside tester of the operator's commands.

**Cause.** The restored table lists every drive that has a copy, and is no member, as a former member. Only a change of members cleared that list, and a healthy chain has none.

**Fix.** The manager also clears the list once the chain has all its copies, each member has reported and is intact, and no copy remains to be compared.

**Cost.** None.

**Test.** `a_server_that_was_rebuilt_elsewhere_before_a_restore_can_be_drained_and_discards_its_copies` in `crates/manager/src/planner/tests/restores.rs`.
