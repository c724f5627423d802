# Filling uneven drives through a meta restart can drop accepted writes

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Twelve writers on four hosts filled six drives of different sizes, on overloaded cores, while meta was restarted. One file's writes were dropped because "a drive of the chain is full", and its `fsync` and `close` gave `ENOSPC`.
That happened in 1 run of 20, and in none of 40 without a restart of meta.

**Found by.** Repeating the tests of a full cluster on busy cores.

**Cause.** Not traced. Reading gives two candidates.

- A writer that is short of room sends what it has, so the rest of that chunk must go to the same chain. Twelve such rests can exceed a drive's reserve, which is 16 MiB here.
- After a failover, the [withheld](../withheld-room.md) room and the new limit add up to five ninths of the free space. Only a third is sure to fit, whichever chains are chosen. One drive was lagging, so hedged copies may have taken room too.

**Fix.** None has been built.

**Test.** None forces it. It showed in `test_hosts_that_fill_uneven_drives_at_once_lose_nothing` in `testing/regressions/test_full_cluster.py`, which is not marked.
