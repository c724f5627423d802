# Filling uneven drives dropped accepted writes

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Twelve writers on four hosts filled six drives of different sizes, on overloaded cores, while meta was restarted. One file's writes were dropped because "a drive of the chain is full", and its `fsync` and `close` gave `ENOSPC`.
That happened in 1 run of 20, and in none of 40 without a restart of meta.

**Found by.** Repeating the tests of a full cluster on busy cores.

**Cause.** Room is promised in the cluster, but the rest of a chunk had to go to the chain that had its beginning. Writers that are short of room send many partial chunks,
and their rests can exceed a drive's reserve, which is 16 MiB here. In traces of the same test, the smallest drive had under 1 MiB left in 5 of 11 runs.

**Fix.** If a chain refuses a buffered write for a second, the writer copies the chunk, with the write, to another chain (`client/src/write/full_chains.rs`).
Its next commit names the copy. Meta keeps the original if a backup may name it, which [needs format level 6](older-meta-deleted-a-moved-chunk-of-a-backup.md). See [the options](../unpromised-room.md).

**Cost.** Such a write reads and writes up to 4 MiB more. If no chain has room, the writes are dropped up to 3 s later than before.

**Test.** `testing/regressions/test_full_chains.py`. It first showed in `test_hosts_that_fill_uneven_drives_at_once_lose_nothing` in `testing/regressions/test_full_cluster.py`.
