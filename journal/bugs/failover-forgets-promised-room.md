# A meta failover forgets the promised room

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host had buffered 4 MiB in each of 40 files when the meta leader was restarted. Another host then wrote until `ENOSPC`.
Over 30 of the files lost their write, and `fsync` gave `ENOSPC`.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** The promises are only in the leader's memory (`meta/src/volume/room.rs`).

**Fix.** A new leader tells the manager if any owner had unsynced writes under its predecessor. Until those have committed, the manager [withholds](../withheld-room.md) the most that can have been promised, a third of the free space.

**Cost.** For some seconds after a failover, a write or an `fallocate` that needs that last third waits.

**Test.** `test_buffered_writes_keep_their_room_through_a_restart_of_meta` in `testing/regressions/test_room.py`.
