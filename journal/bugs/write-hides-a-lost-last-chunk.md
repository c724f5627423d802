# A write hid the loss of a file's last chunk, and an append to it was dropped

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** After a restore a file lacked its last chunk. A header was written into an intact chunk. Reading it gave `EIO`, but its `fsync` and its rename succeeded, and the status was healthy. Each append returned its count, and then its `close` failed.

**Found by.** An outside test of the recovery commands, on a lab.

**Cause.** The repair before the write bound a new generation in the absent chunk's place. The record of the loss named the old one, and was dropped.

**Fix.** The repair [leaves such a chunk alone](trim-outranks-a-lost-write.md). The file keeps its dirty tail, so a write that would grow it fails at once.

**Test.** `test_a_write_does_not_hide_a_lost_last_chunk` in `testing/regressions/test_lasting_losses.py`.
