# A FIFO that another host renames becomes a second FIFO

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A reader had the FIFO open. After the rename, a writer on the reader's host got `ENXIO` under the new name, as if there were no
reader.

**Cause.** The new name gets a new FUSE node, and the kernel keeps one pipe for each node.

**Fix.** Not yet attempted. Keep the node of a FIFO or a socket across renames.

**Test.** `test_a_fifo_keeps_its_reader_when_another_host_renames_it` in `testing/regressions/test_stale_kernel_state.py`.
