# A lost block in a file's last chunk blocked the whole file

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** A block was corrupt on every drive. After a truncate into that block, or into a frozen chunk above it, every write to the file gave `EIO`,
and so did every snapshot of its tree. If a writer had died with unsynced bytes in that block, no byte of the file could be read.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta trims a dirty tail before the file gets a writer, and after a lost writer also before it gets a reader. The trim needs the block in which the file ends,
and the copy of a frozen chunk needs all its blocks. So the repair failed each time, and failed the calls that waited for it.

**Fix.** When a lost block stops the trim, the chains have been fenced, and only growth could do harm. Meta then ends the write epoch, and marks the file as it marks a restored one,
so that each later writer starts another repair. The mark is stored, and goes into snapshots and the files restored from them. Readers and snapshots go ahead.
A writer becomes the owner, and is told that it must not grow the file. It can punch the lost block, or [overwrite it](cut-lost-block-cannot-be-overwritten.md), after which the next repair succeeds.
A call that would grow the file has the repair tried again, and gives `EIO` if that fails. Any other failure of a trim no longer fails readers either.

**Cost.** `InodeInfo` has a new field, and such an owner needs format level 4. While the block is lost, each new owner waits for a fence and a failed trim, about two seconds.

**Test.** `test_bytes_that_a_lost_block_keeps_from_being_trimmed_block_only_growth_and_never_come_back` and the tests on either side of it in `testing/regressions/test_corrupt_blocks.py`,
and `a_tail_that_cannot_be_trimmed_stays_dirty_across_owners_and_leaders` in `crates/meta/src/volume/tests/frozen_chunks.rs`.
