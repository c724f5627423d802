# A `close` reports a dead host's loss although the bytes have been written again

**Status:** open. **Kind:** needless error. **Area:** writes, locks and syncs.

**How it showed.** A host dies with unsynced writes. The requeued job rewrites the file in place, with no `O_TRUNC`, and only closes it. Every such `close` gives `EIO`, since only a sync clears the loss.
This came with [the fix that has a `close` cover other hosts](close-ignored-another-hosts-slice.md). Likewise, a log without `O_APPEND` now keeps its directory from being renamed, and is then unreadable.

**Found by.** An outside reading of that fix.

**Cause.** Meta records that a file has dropped writes, but not where, so it cannot tell that they have been rewritten.

**Fix.** None has been built. The loss needs a range. We kept the other fix, because a `close` that succeeds on a short checkpoint is worse. `sync FILE`, or `O_TRUNC`, ends the error.

We weighed three designs, and each lets some `close` succeed on a short file or leaves the main case as it is:

| Design | What stands in the way |
|---|---|
| Report only the losses that came after the `open` | A rank that starts after another has died closes a checkpoint without that rank's slice. |
| End the loss once every byte up to the file's size has been written again | An owner does not say where it buffers, so its lost writes may lie past that size. Rank 1 writes the second half and dies, rank 0 writes the first, and the file passes for rewritten. Owners would have to announce each first write past a gap, which costs a commit. |
| Keep the ranges of lost range leases, as for [refused writes](refused-slice-was-published.md) | A requeued rank that closes before the others have written their slices still gets `EIO`, rightly, and its job ends there. |

**Test.** `test_a_close_succeeds_once_a_lost_write_has_been_made_again` is expected to fail.
