# A lost block of a frozen chunk blocks writes to that chunk

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A block was corrupt on every drive, in a chunk that a snapshot had frozen. Every write to that chunk gave `EIO`, including
an append, and a write that would have replaced the block. After one failed append or punch, no part of the file could be written, and no snapshot could be taken of it.

**Cause.** The first write to a frozen chunk copies all of it, and the copy failed at the corrupt block. Meta also copies the file's last chunk, before an append
and after a truncate or a failed write, and let nobody write until that had succeeded.

**Fix.** If the chunk is corrupt, the writer reads only the bytes that it does not replace. So overwriting or punching the lost blocks repairs the file.
If meta cannot make its copy, and the chunk has no bytes past the end of the file, only the waiting calls fail, and the file can have an owner again.

What remains: other writes to the chunk give `EIO` until then. A truncate that ends inside the chunk, above the start of the lost block, succeeds, but leaves bytes
that only a copy can trim. All writes to the file, and snapshots of it, then give `EIO` until it is truncated to the start of that block or below. Copying the block as lost was considered and not built. The frozen chunk may
be deleted once it is replaced, and with it any good copy on a drive that is only away, so an error would turn into lost data.

We tried letting the file have an owner although its tail is not trimmed. The write of the lost block then succeeded, but the owner copied the truncated bytes too, and they
came back when the file grew. That was not kept. A fix must store that the tail is still dirty across ownerships, and keep an owner from growing the file until it has replaced that chunk.

**Test.** `test_a_write_that_replaces_a_lost_block_of_a_frozen_chunk_repairs_the_file` and the tests after it in `testing/regressions/test_corrupt_blocks.py`.
`test_a_file_can_be_extended_although_a_block_of_its_frozen_last_chunk_is_lost` in `testing/regressions/test_posix_gaps.py` and
`test_a_truncate_that_keeps_a_lost_frozen_block_does_not_keep_the_file_from_repair` show what remains.
