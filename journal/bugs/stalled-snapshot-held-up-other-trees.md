# A stalled snapshot held up the snapshots of all other trees

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A host lost the storage servers while it had a file mapped, and another host's snapshot of that file's directory waited for over 23 s.
The mapping played no part. A snapshot of another directory had been asked for just before, and was waiting for a hole to be punched.

**Found by.** The check of clients' calls against the promises.

**Cause.** A volume had one [barrier](../snapshots-in-meta.md#the-barrier) at a time, and a barrier waits for a silent writer or a chain for up to 30 s.

**Fix.** Once a barrier has waited for its members for half a second, another may begin, if neither tree lies within the other (`meta/src/volume/snapshots/barrier.rs`).
Barriers that make progress still take turns, so that their walks do not add up, and snapshots of subtrees cannot starve one of the whole tree.

**Cost.** While barriers are stalled, each change to an entry is checked against up to 64 of them. A volume's schedules still run one after another.

**Test.** `test_a_snapshot_does_not_wait_for_that_of_another_tree` in `testing/regressions/test_unrelated_waits.py`, and
`a_stalled_snapshot_holds_up_only_the_snapshots_of_trees_that_overlap_its_own` in `crates/meta/src/volume/tests/snapshots/mod.rs`.
