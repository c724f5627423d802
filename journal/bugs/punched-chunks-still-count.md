# Chunks that were punched out still counted against the quota

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** A program wrote 32 MiB under a quota of 40 MiB, and punched out 28 MiB. The drives freed that space, but `du` still counted it, and a new file of 32 MiB gave `EDQUOT`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A punch emptied each chunk on its chain, and left it bound. Meta counts bound chunks.

**Fix.** The owner remembers the chunks that a punch has emptied, until they are written or preallocated again. The commit that ends its ownership names them, and meta unbinds them.
No earlier commit may, or the owner could create one again under the identifier that is being deleted.
The owner gives the file up in the background after such a punch, because that drops the file's pages, which the kernel has locked during the call.

A client also remembers the range that its adjoining punches have covered. Once that covers a chunk, and the chunk reads as zeros, it is empty too.
A first attempt went by the zeros alone, so that it would work across hosts. A punch of 4 KiB then gave away the quota of 4 MiB that had been preallocated.

**Still open.** An empty chunk still counts if its pieces were punched by different hosts, out of order, or so far apart that the host had forgotten the file. So it does if the host dies before it has given the file up, or if the layout has 16,384 runs. Punching the whole chunk again gives it back, except in the last case.

**Cost.** A punch that completes a chunk reads it.
Each punch of a whole chunk ends a write epoch, and drops the file's cached pages. The quota comes back a moment after the call returns.
The chunks are deleted, as by a truncate. So [a restore](../../docs/recovery.md#restore-a-backup) of an earlier backup lists the file as damaged, and that range gives `EIO`, even if it has been written again.

**Test.** `test_punches_of_half_a_chunk_each_give_back_the_quota_of_whole_chunks` is expected to fail with two hosts.
For the fix: its other cases, `test_a_punch_of_a_chunks_end_leaves_the_zeros_before_it_allocated`, `test_a_punch_gives_back_the_quota_of_whole_chunks` and `test_chunks_that_are_written_again_after_a_punch_keep_their_bytes` in `testing/regressions/test_posix_gaps.py`, and `emptied_chunks_are_unbound_only_when_the_ownership_ends` in `crates/meta/src/volume/tests/writing.rs`.
