# An old copy that is ahead of the other members hides the rollback

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A file was written three times. After a power cut two drives had the second version, and the manager knew them for old copies.
The third had the first version, and its last report was a second older. The chain resumed by itself, and the file gave the second version with no error.

**Found by.** Tests of drive faults and of `catena trust`, on a lab.

**Cause.** The check for a rollback in `manager/src/planner/reconcile.rs` is not reached when an old copy is ahead and takes over (`planner/membership.rs`).

**Fix.** The same check runs before a joiner that is ahead takes over.

**Cost.** None.

**Test.** `test_a_known_old_copy_that_is_ahead_of_the_others_serves_no_old_bytes` in `testing/regressions/test_missed_doubts.py`.
