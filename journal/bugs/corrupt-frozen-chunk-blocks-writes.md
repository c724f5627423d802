# A lost block of a frozen chunk blocks writes to that chunk

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A block was corrupt on every drive, in a chunk that a snapshot had frozen. Every write to that chunk gave `EIO`, including
an append, and a write that would have replaced the block. After one failed append or punch, no part of the file could be written, and no snapshot could be taken of it.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The first write to a frozen chunk copies all of it, and the copy failed at the corrupt block. Meta also copies the file's last chunk, before an append
and after a truncate or a failed write, and let nobody write until that had succeeded.

**Fix.** If the chunk is corrupt, the writer reads only the bytes that it does not replace. So overwriting or punching the lost blocks repairs the file.
If meta cannot make its copy, and the chunk has no bytes past the end of the file, only the waiting calls fail, and the file can have an owner again.
A chunk that does have such bytes, after a truncate, [only keeps the file from growing](lost-last-block-blocked-the-whole-file.md).

What remains: other writes to the chunk give `EIO` until its lost blocks have been replaced. Copying the block as lost was considered and not built. The frozen chunk may
be deleted once it is replaced, and with it any good copy on a drive that is only away, so an error would turn into lost data.

**Test.** `test_a_write_that_replaces_a_lost_block_of_a_frozen_chunk_repairs_the_file` and the tests after it in `testing/regressions/test_corrupt_blocks.py`.
`test_a_file_can_be_extended_although_a_block_of_its_frozen_last_chunk_is_lost` in `testing/regressions/test_posix_gaps.py` shows what remains.
