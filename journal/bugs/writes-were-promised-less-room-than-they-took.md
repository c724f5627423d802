# A full cluster dropped small writes, and appends to sparse files

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** With no fault. On a nearly full cluster 626 of 3,195 writes of 4 KiB into a sparse file returned, and were dropped. On a full one, every append to a file with a hole returned, and some were dropped. `close` gave `ENOSPC`.

**Found by.** An outside test of the core.

**Cause.** An owner asked for room by the quota's arithmetic, which is not the drives'. It charged an overwrite its own bytes, but a drive stores whole blocks of 32 KiB.
It charged growth by the allocated size, but a sparse file's last chunk counts in full from its first byte.

**Fix.** Whatever a write does not add to the allocated size is charged in the blocks that it makes dirty, wherever it lies. Meta charges a shared write in blocks too.

**Cost.** A sparse file that grows by less than a chunk at a time holds up to twice its unsent bytes, until it next asks or commits.

**Test.** `test_a_full_cluster_drops_no_append_to_a_sparse_file` and `test_a_nearly_full_cluster_drops_no_write_that_is_smaller_than_a_block`, in `testing/regressions/test_room_in_blocks.py`.
