# If the newer copy dies during a merge, the older one takes over with no doubt

**Status:** open. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Chains had resumed from an older copy. A server with the lost writes returned, and was killed before the others had copied from it.
Most files then gave their old bytes, with no error. After `catena lost-writes --merge` they went on doing so once the server was back.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** By reading: the rollback is undone as soon as the returned drive is the only member (`count_merges` in `manager/src/planner/rollbacks.rs`).
The members that it replaces become its heirs before they have copied anything (`planner/membership.rs`), and take over when it dies.
Its newest version is then below theirs, so it is overwritten when it returns.

**Fix.** None has been built. Make those members former holders and not heirs, and undo the rollback only when `min_copies` members have the merged data.

**Test.** `test_the_older_copy_stays_in_doubt_if_the_newer_one_dies_during_the_merge` in `testing/regressions/test_ends_of_doubts.py` is expected to fail.
