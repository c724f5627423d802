# A restart of the storage servers ends a doubt, and old bytes are read

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A chain resumed from an older copy, and was written. The servers with the lost writes returned, and the operator ran `catena lost-writes --discard`.
The affected files gave `EIO`, as they should. After a restart of all storage servers they gave their old bytes, and neither `fsck` nor the status reported anything.
`catena forget` in place of the discard does the same.

**Found by.** Tests of drive faults and of `catena trust`, on a lab.

**Cause.** A discarded drive stays in the rollback's `missing` list (`manager/src/planner/absentees.rs`). It rejoins and is refilled with the old bytes.
At the chain's next comparison, `count_merges` in `planner/rollbacks.rs` takes it for the return of the lost writes.

**Fix.** A drive leaves `missing` as soon as the chain stops keeping its copy as it was: when it joins as an ordinary spare, or is neither a holder nor an absentee. That also clears the entries that the previous release has left.

**Cost.** None.

**Test.** `test_a_file_stays_in_doubt_through_restarts_after_its_lost_writes_were_discarded` in `testing/regressions/test_ends_of_doubts.py`.
