# A trusted copy commits a write that was fenced, and the merge keeps it

**Status:** open. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A host and a chain's head died during an overwrite that only the head had staged. The file was fenced, read and put in a snapshot.
Later the chain resumed from that head, and the other members returned. The file and its snapshot then had the dropped write.

**Found by.** Tests of drive faults and of `catena trust`, on a lab.

**Cause.** By reading: the trusted copy commits its orphans (`chain/src/propagate.rs`), and the merge keeps the newest version of each chunk.

**Fix.** None has been built. A merge must prefer the returned members' version to an orphan that the older copy committed. Dropping the orphans at the trust is simpler, but a drive records its commits late, so some of them were acknowledged.

**Test.** `test_a_fenced_write_that_only_the_trusted_copy_had_staged_never_lands` in `testing/regressions/test_changes_in_doubt.py` is expected to fail.
