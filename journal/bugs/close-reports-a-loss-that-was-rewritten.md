# A `close` reports a dead host's loss although the bytes have been written again

**Status:** partly fixed. **Kind:** needless error. **Area:** writes, locks and syncs.

**How it showed.** A host dies with unsynced writes. The requeued job rewrites the file in place, with no `O_TRUNC`, and only closes it. Every such `close` gave `EIO`, since only a sync cleared the loss.
This came with [the fix that has a `close` cover other hosts](close-ignored-another-hosts-slice.md). Likewise, a log without `O_APPEND` now keeps its directory from being renamed, and is then unreadable.

**Found by.** An outside reading of that fix.

**Cause.** Meta recorded that a file had dropped writes, but not where, so it could not tell that they had been rewritten.

**Fix.** A loss has ranges (`meta/src/volume/rewrites.rs`). It begins as the whole file, and ends when all of that has been written again or cut off, by any hosts.
An owner now says whether it will buffer past the size of its last commit. If it did not, the loss ends at that size. If it did, the loss has no end until a truncate gives it one.
A host notes its writes to such a file, and reports them once they are durable, at its next sync, `close`, rename or link of the file (`client/src/rewrites.rs`).
At first a crashed mount kept its own error after a whole rewrite if another host had written a slice before it, since the file was dated by its earliest rewrite. A report that covers the file now replaces that date.

**Cost.** An owner that first overwrites and then grows a file makes one more request for each commit, which needs no commit itself. A new file and a log pay nothing. A sync of a file with a loss makes one more commit.
Meta keeps a small record for each file that has had a loss, until the file is deleted.

**Still open.** The error stays in these cases, until `sync FILE` or `O_TRUNC`:

- The dead host was growing the file, and the new job never truncates it. No exact answer is possible without a commit for each write. A host that dies with 8 bytes buffered past the end leaves the same state behind as one with 8 GB.
  After 20 bytes have been written in place, the first file is whole and the second is short, and a `close` must give the same answer for both.
- The job rewrites only a part, such as the bytes that were really lost, or one of its ranks closes before the others have written theirs. An owner would have to announce each region that it enters.
- It rewrites the file through a mapping, [whose stores cannot be counted](mended-save-still-counts-as-short.md).
- The dead host had a mapping, and had written no store back. [Its writers are not told](directory-rename-ignores-losses.md), so their syncs succeed and their writes are not counted, and the rename fails.
- A new meta leader has recorded the loss, and so does not know that the owner only overwrote.

We rejected reporting only the losses that came after the `open`: a rank that starts after another has died would close a checkpoint without that rank's slice.

**Test.** `testing/regressions/test_rewritten_losses.py`. `test_a_close_succeeds_once_a_lost_write_has_been_made_again` in `testing/regressions/test_short_saves.py` shows the first open case, and `test_a_file_that_lost_its_first_stores_is_published_once_it_has_been_rewritten` in `testing/regressions/test_unsaved_stores.py` that of a mapping. Both are expected to fail.
