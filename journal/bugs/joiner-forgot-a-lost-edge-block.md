# A joiner that restarted forgot a block that it knew to be lost

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** A block was corrupt on a drive that missed a write to a part of it. The drive rejoined, and was restarted within a second.
The block stayed bad there until it was read or scrubbed, like any corruption that nobody has found. The other two members had it.

**Found by.** An outside tester of drives and chains, by reading.

**Cause.** The joiner noted the chunk for repair only in memory, and the list was saved up to a second later.

**Fix.** It saves the list before it goes on.

**Cost.** One sync for each such chunk.

**Test.** `test_a_joiner_that_has_patched_a_corrupt_block_saves_that_before_it_is_a_member` in `testing/regressions/test_corrupt_blocks.py`.
