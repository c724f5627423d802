# A lost block could not be overwritten after a truncate into it

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** A block was corrupt on every drive, and the file was truncated to 100 bytes past its start. A write of those 100 bytes gave `EIO`, although it needs nothing from the lost block.
The same write succeeds if the file has always ended there.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** [The trim has failed](lost-last-block-blocked-the-whole-file.md), so the chunk is longer than the file. The servers do not know the file's size, and take the write for a change to part of the block, which needs the rest.

**Fix.** The owner knows that the file has a dirty tail. If its write reaches the end of the file, the same patch also truncates the chunk, so the servers need nothing from that block.
The copy of a frozen chunk leaves the dirty tail out.

**Test.** `test_a_write_can_replace_all_that_a_truncate_has_left_of_a_lost_block` in `testing/regressions/test_corrupt_blocks.py`.
