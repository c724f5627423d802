# Why a write takes three steps in a storage server

**Summary.** A write passed through the storage server's `ReplicaHandle` three times, in calls that each of two callers had to make in the right
order. The three steps cannot be merged, because only the middle one may hold the replica's lock, which reads of the chain need too. They are now one
function, `write` in `storage/src/replica/write.rs`, and each caller makes one call. The same operations run in the same order on the same threads, so
nothing was measured.

## The steps

1. **Reserve space, before the lock.** Growing a file on the drive can wait for the file system's journal.
2. **Run the protocol, under the lock.** This assigns the version at the head, and decides whether and where the write is forwarded.
3. **Forward and stage, after the lock.** Staging waits for the drive to sync.

## Options that were rejected without being built

- **Reserve under the lock.** One wait for the journal would block every read of the chain, and the thread that handles the drive's small messages.
- **Reserve while staging.** The protocol must know in step 2 whether the write fits, so that a full member refuses it without forwarding it.
- **Stage under the lock.** A chain could then sync only one write at a time, and its reads would wait for each sync.
- **Always give step 3 to the thread pools,** as large writes do. That would remove `InlineWork`, but a small write would pay for two thread
  hand-offs at each member, which is the cost that `InlineWork` exists to [avoid](small-files.md#fewer-hand-overs).

Before all this, the first server checks its lease and the chain version (`may_serve`), so that a write which it must refuse takes none of its memory budget.
