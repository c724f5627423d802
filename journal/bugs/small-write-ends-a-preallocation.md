# One small write ends a chunk's preallocation

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** 512 MiB were preallocated, and 4 KiB were written in each chunk. Another file filled the cluster. Writing the rest of the range gave `ENOSPC` at 31 MiB.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** A bound chunk counts as wholly written (`meta/src/volume/preallocations.rs`), while the drives count only its bytes.

**Fix.** None has been built. Keep a chunk's room until it has been written to its end.

**Test.** `test_a_preallocated_chunk_keeps_its_room_after_a_small_write` in `testing/regressions/test_room.py` is expected to fail.
