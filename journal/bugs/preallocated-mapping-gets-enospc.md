# On a full cluster, stores to a preallocated file can be dropped

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A file of two chunks was preallocated, other writers filled the cluster through a failover, and the file was then filled through a mapping.
In 1 of 39 runs on overloaded cores, `msync` gave `ENOSPC` because "a drive of the chain is full".

**Found by.** The seeded test that fills and empties a cluster, with seed 2.

**Cause.** Not traced. It may be that of [the writes that uneven drives drop](uneven-drives-drop-an-accepted-write.md).

**Fix.** None has been built.

**Test.** `test_a_cluster_that_fills_and_empties_keeps_accepted_writes_and_refuses_none_that_fit` in `testing/regressions/test_random_filling.py` is expected to fail in some runs with a mapping.
