# A large failure can abort every manager in turn

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** It has not been seen. By an estimate, the loss of one rack of 240 servers with about 40 busy volumes makes a batch that fails the store's assertion.
A successor plans the same batch.

**Found by.** Reading the code.

**Cause.** The planner bounds a batch at 2,048 records (`manager/src/planner/mod.rs`), and the store at 2 MiB (`store/src/batch.rs`).
The records of departures and rollbacks grow with the number of volumes.

**Fix.** A batch counts its records' bytes, and is full at half the store's limit. `catena restore table` had the same mistake, and now fills its batches by bytes too.

**Cost.** Such a failure takes several commits.

**Test.** `the_loss_of_a_rack_under_many_volumes_is_committed_in_batches_that_the_store_takes` in `crates/manager/src/planner/tests/failures.rs`.
