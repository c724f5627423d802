# On a full cluster, stores to a preallocated file were dropped

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A file of two chunks was preallocated, other writers filled the cluster through a failover, and the file was then filled through a mapping.
In 1 of 39 runs on overloaded cores, `msync` gave `ENOSPC` because "a drive of the chain is full".

**Found by.** The seeded test that fills and empties a cluster, with seed 2.

**Cause.** Writes into sparse chunks count as overwrites and may use the margin, but they free nothing. The manager offered a margin for as long as the drives had any free space,
including what was preallocated or promised by other volumes. [Hedged copies](hedges-took-promised-room.md) took from the same space.
The failed run was not traced, but each of the two gives that error when forced. The mapping was merely written last.
Traces of passing runs show a third candidate: a burst of overwrites fills the drives for a moment, until the replaced bytes are freed.

**Fix.** The margin comes only from space that is neither preallocated, promised nor withheld. A fifth of it, the *inner margin*, is kept for overwrites of preallocated files,
since writes to [padded chunks](../padded-chunks.md) are overwrites. A buffered overwrite that a drive refuses is retried for a second. See [the options](../unpromised-room.md).

**Cost.** The least margin is 40 MiB instead of 32. The manager's answer has two more fields.

**Test.** `test_writes_into_sparse_chunks_leave_a_preallocation_its_room` in `testing/regressions/test_room.py`,
and `the_margin_leaves_out_what_another_volume_has_preallocated_or_promised` in `crates/manager/src/planner/tests/space.rs`.
