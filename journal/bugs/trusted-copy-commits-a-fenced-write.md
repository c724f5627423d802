# A trusted copy commits a write that was fenced, and the merge keeps it

**Status:** partly fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A host and a chain's head died during an overwrite that only the head had staged. The file was fenced, read and put in a snapshot.
Later the chain resumed from that head, and the other members returned. The file and its snapshot then had the dropped write.

**Found by.** Tests of drive faults and of `catena trust`, on a lab.

**Cause.** The trusted copy commits its orphans (`chain/src/propagate.rs`), and the merge keeps the newest version of each chunk.

**Fix.** A missing member that returns with proof that it has lost nothing replaces the older copies, and is not merged with them (`superseding_copy` in `manager/src/planner/rollbacks.rs`). They are refilled from it.

We rejected two other fixes by reasoning. Dropping the orphans at the trust loses acknowledged writes, because a drive records its commits late.
Letting a later fence outrank the orphan is wrong when it is the fence's drive that has lost a write, and would discard that write's only copy.

**Cost.** Until a second missing member returns, or the wait for it ends, the chain has one member and takes no writes.

**Still open.** The copies are still merged by version if the chain has resumed writing since the trust, or if every returning member has been through a reboot. The dropped write then lands.
A fix must tell each replica which copy to believe for the versions before the rollback, and a chain's stored form has no room for that.

**Test.** `test_a_fenced_write_that_only_the_trusted_copy_had_staged_never_lands` in `testing/regressions/test_changes_in_doubt.py`. Its case with a power cut is expected to fail.
