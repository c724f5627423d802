# With thousands of volumes, evicting a rack took far too long

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** In the planner's test, with 8,000 volumes and a store that takes 300 ms for a commit, a lost rack's drives were still in their chains after 10 s. Writes to those chains wait meanwhile.

**Found by.** A review of a change that had loosened that test.

**Cause.** A drive's record of its departures has a revision for each volume. Chains were reviewed in the order of their numbers, so each added another drive's record, and a few chains filled a batch.

**Fix.** After a review that adds a large record, the planner reviews the leaving drive's other chains (`manager/src/planner/mod.rs`). The record is then written once.

**Cost.** None.

**Test.** `the_loss_of_a_rack_under_many_volumes_is_committed_in_batches_that_the_store_takes` in `crates/manager/src/planner/tests/failures.rs`.
