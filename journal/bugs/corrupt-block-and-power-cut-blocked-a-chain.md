# One corrupt block and a power cut blocked a chain for ever

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** All of a chain's servers restarted during an overwrite, and one had a flipped bit. The chain never served reads
or writes again.

**Found by.** An independent review of the drives and chains.

**Cause.** The chain withheld reads until the third replica had been compared. That replica needed a chunk which the tail first
had to repair, with an ordinary read.

**Fix.** [A repair's reads bypass the chain protocol](corrupt-block-and-rejoin-blocked-a-chunk.md).

**Test.** `test_a_corrupt_copy_with_the_newest_version_neither_spreads_nor_blocks_the_chain` in
`testing/regressions/test_corrupt_blocks.py`.
