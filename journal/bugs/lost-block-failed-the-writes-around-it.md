# A lost block failed the writes around it

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** A block was corrupt on every drive. A program wrote five whole blocks of that chunk, and its `fsync` gave `EIO` and dropped the file's unsynced writes.
It did so whether the writes avoided the lost block or replaced it.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A client that has buffered more than three parts of a chunk reads the whole range that they span, in order to send one patch. That read failed.

**Fix.** If the range is corrupt, the client sends one patch for each part.

**Test.** `test_scattered_writes_are_saved_although_a_block_among_them_is_lost` in `testing/regressions/test_corrupt_blocks.py`.
