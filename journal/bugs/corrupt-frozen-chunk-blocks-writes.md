# A lost block of a frozen chunk blocks writes to that chunk

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A block was corrupt on every drive, in a chunk that a snapshot had frozen. Every write to that chunk gave `EIO`, including
an append, and a write that would have replaced the block.

**Cause.** The first write to a frozen chunk copies all of it, and the copy failed at the corrupt block.

**Fix.** If the chunk is corrupt, the writer reads only the bytes that it does not replace. So overwriting the lost blocks repairs the file.

What remains: other writes to the chunk give `EIO` until then. Copying the block as lost was considered and not built. The frozen chunk may
be deleted once it is replaced, and with it any good copy on a drive that is only away, so an error would turn into lost data.

**Test.** `test_a_write_that_replaces_a_lost_block_of_a_frozen_chunk_repairs_the_file` in `testing/regressions/test_corrupt_blocks.py`.
`test_a_file_can_be_extended_although_a_block_of_its_frozen_last_chunk_is_lost` in `testing/regressions/test_posix_gaps.py` shows what remains.
