# A FIFO that another host renames becomes a second FIFO

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A reader had the FIFO open. After the rename, a writer on the reader's host got `ENXIO` under the new name, as if there were no
reader.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The new name got a new FUSE node, and the kernel keeps one pipe for each node.

**Fix.** A FIFO or a socket has [one node](../one-node.md), as a file does.

**Test.** `test_a_fifo_keeps_its_reader_when_another_host_renames_it` in `testing/regressions/test_stale_kernel_state.py`, and the two tests after it.
