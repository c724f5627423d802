# Creating a file gives `ENOSPC` although small writes would fit

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** On a full cluster, a create gave `ENOSPC` 2 s after space had been freed. Release 01a14f72 accepted it.

**Found by.** A rerun of older tests of a full cluster.

**Cause.** Not traced. A create is refused while [the margin](../room.md) is low, and may not wait for deletions as a write does.

**Fix.** None has been built. Let a create wait while deletions can still give room back.

**Test.** None yet, because its steps have not been narrowed down.
