# Hedged writes took the room of a preallocation

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** On a full cluster and a busy machine, writing a preallocated file of 600 MiB gave `ENOSPC`, once.

**Found by.** A test of preallocations, in a full run of CI's tests.

**Cause.** A late chunk is also sent to one or two other chains. No room is promised for those copies, and meta deletes them only after the next commit.
That commit waits for the chunks which the copies have left no room for. The first failure's client logs were not kept, but pausing a storage server for 0.7 s at a time gives the same error.

**Fix.** With less than 1 GiB or 1% of the cluster free, a write is hedged only after 6 s, and only if a server of its chain is silent. See [the options](../unpromised-room.md).

**Cost.** On such a cluster a slow drive slows its writers, and a dead server stalls them until the manager removes it.

**Test.** `test_a_pause_of_a_server_does_not_fill_a_preallocations_room_with_second_copies` in `testing/regressions/test_room.py`.
