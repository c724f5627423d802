# A FIFO that another host renames becomes a second FIFO

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A reader had the FIFO open. After the rename, a writer on the reader's host got `ENXIO` under the new name, as if there were no
reader.

**Cause.** The new name got a new FUSE node, and the kernel keeps one pipe for each node.

**Fix.** A FIFO or a socket keeps its node, unless the lookup may be the second of a rename, which the kernel would then [report as done without asking
meta](../rename-races.md). Threads outside the mount's PID namespace look alike, so any of their lookups may be such a one. A FIFO that they have used still
becomes a second FIFO.

**Test.** `test_a_fifo_keeps_its_reader_when_another_host_renames_it` in `testing/regressions/test_stale_kernel_state.py`.
