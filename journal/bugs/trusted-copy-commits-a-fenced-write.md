# A trusted copy commits a write that was fenced, and the merge keeps it

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A host and a chain's head died during an overwrite that only the head had staged. The file was fenced, read and put in a snapshot.
Later the chain resumed from that head, and the other members returned. The file and its snapshot then had the dropped write.

**Found by.** Tests of drive faults and of `catena trust`, on a lab.

**Cause.** The trusted copy commits its orphans (`chain/src/propagate.rs`), and the merge keeps the newest version of each chunk.

**Fix.** A missing member that returns with proof that it has lost nothing replaces the older copies, and is not merged with them (`superseding_copy` in `manager/src/planner/rollbacks.rs`). They are refilled from it.

If that member has rebooted, or the chain has been written since, it must be merged. At format level 6 it then joins as a [prevailing joiner](../prevailing-joiners.md), and refuses a version that is older than its own fence on the file.

The joiner stores each refusal before it copies any later fence. Otherwise a merge that started over would take the write after all.

**Cost.** Until a second missing member returns, or the wait for it ends, the chain has one member and takes no writes. A chain has one more kind of joiner, and a replica one more note.

**Test.** `test_a_fenced_write_that_only_the_trusted_copy_had_staged_never_lands` in `testing/regressions/test_changes_in_doubt.py`.
`a_prevailing_joiner_refuses_only_a_write_that_its_own_fence_has_ruled_out` and `a_fenced_write_stays_out_if_the_file_is_fenced_again_and_the_merge_starts_over` in `crates/chain/tests/scenarios/main.rs`.
