# A `close` reports a dead host's loss although the bytes have been written again

**Status:** open. **Kind:** needless error. **Area:** writes, locks and syncs.

**How it showed.** A host dies with unsynced writes. The requeued job rewrites the file in place, with no `O_TRUNC`, and only closes it. Every such `close` gives `EIO`, since only a sync clears the loss.
This came with [the fix that has a `close` cover other hosts](close-ignored-another-hosts-slice.md). Likewise, a log without `O_APPEND` now keeps its directory from being renamed, and is then unreadable.

**Found by.** An outside reading of that fix.

**Cause.** Meta records that a file has dropped writes, but not where, so it cannot tell that they have been rewritten.

**Fix.** None has been built. The loss needs a range. We kept the other fix, because a `close` that succeeds on a short checkpoint is worse. `sync FILE`, or `O_TRUNC`, ends the error.

**Test.** `test_a_close_succeeds_once_a_lost_write_has_been_made_again` is expected to fail.
