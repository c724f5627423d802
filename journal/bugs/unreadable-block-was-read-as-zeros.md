# An unreadable block was read as zeros, if its data had their checksum

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** Files held records that end with their CRC-32C as Linux computes it, with no inversion. Every block of such data has the checksum of zeros.
With one unreadable drive, the reads that went to it gave zeros and no error. A repair likewise took another member's corrupt block for good zeros, and stored them. The previous release gave the zeros too.

**Found by.** An outside tester of the data path.

**Cause.** A server sends zeros for a block that it cannot read, and relied on the receiver's checksum to fail.

**Fix.** If the zeros have the block's checksum, the server sets their first byte to 1. A CRC detects every change of one bit. The same filler is stored for a block that no member has.

**Cost.** One checksum for each unreadable block.

**Test.** `test_an_unreadable_block_that_has_the_checksum_of_zeros_is_not_read_as_zeros` and the test after it, in `testing/regressions/test_corrupt_blocks.py`.
