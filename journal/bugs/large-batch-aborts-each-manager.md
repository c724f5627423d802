# A large failure can abort every manager in turn

**Status:** open. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** It has not been seen. By an estimate, the loss of one rack of 240 servers with about 40 busy volumes makes a batch that fails the store's assertion.
A successor plans the same batch.

**Found by.** Reading the code.

**Cause.** The planner bounds a batch at 2,048 records (`manager/src/planner/mod.rs`), and the store at 2 MiB (`store/src/batch.rs`).
The records of departures and rollbacks grow with the number of volumes.

**Fix.** None has been built. Let a batch count its bytes, and say when it is full.

**Test.** None yet, because it needs hundreds of servers and dozens of volumes, which only the planner's own tests can have.
