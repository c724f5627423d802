# A repair or a drain took preallocated room, and the whole file was then dropped

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A job preallocated 332 of the 350 MiB that were free. One of four servers died, or was drained. Every `write` then succeeded, `fsync` gave `ENOSPC`, and the file had only zeros.

**Found by.** An outside test of the core.

**Cause.** Meta admitted any write within a preallocation, whatever the drives had left.

**Fix.** The manager tells each volume how much the drives can really take, and meta honours a preallocation only up to that. A further `write` waits for the latest figure, and then gives `ENOSPC`. What had returned is kept.

**What it does not change.** A cluster that loses capacity cannot keep what it had set aside. Putting off the repair would keep that room at the price of stored data's third copy, which is the worse risk.

**Test.** `test_a_preallocation_whose_room_a_drain_has_taken_drops_no_write`.
