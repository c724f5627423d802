# An heir staged a write with a lost block, took over, and destroyed the good copies

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A write changed part of a block that was corrupt on the middle member. The middle and the tail became heirs before the
tail had the write, and the head was destroyed. The middle took over, and the whole block gave `EIO` for good, although the tail had it.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A replica that could get the rest of a block from nobody [staged it as corrupt](write-into-unreadable-block-destroyed-it.md) if it was no
member. That was meant for joiners. An heir did it too, and then had the chunk's newest version.

**Fix.** A replica that has left the write path since the write arrived drops the write. The commit has not passed it, so no client has been told of
the write on its word.

**Test.** `test_an_heir_that_cannot_read_the_rest_of_a_block_drops_the_write_and_not_the_block` in `testing/regressions/test_corrupt_blocks.py`.
