# A removed working directory, FIFO or `O_PATH` descriptor gives `ESTALE`

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** About a second after an open FIFO was removed, `fstat` gave `ESTALE`, although reads and writes worked. So did `fstat` of a removed file's `O_PATH` descriptor.
In a removed working directory, `stat(".")` and `chdir("..")` gave `ESTALE`, and so did a create, which should give `ENOENT`. One host is enough. The previous release does the same.

**Found by.** An outside tester of meta.

**Cause.** The kernel sends no `OPEN` for these uses, so the client does not hold the inode, and meta deletes it. `GETATTR` then fails, and the kernel needs it for each step of a path.

**Fix.** None. Two were considered, and neither was built. The mount could answer with the last attributes, but it keeps none for such nodes, and a path that races with a removal
needs the `ESTALE` in order to start over. Or it could hold every inode for which the kernel has a node. But the kernel keeps the node of a name that another host has removed
until that name is next used, so the space of removed files would not come back. Leave such a directory by an absolute path, and remove a FIFO once it is closed.

**Cost.** None.

**Test.** `test_an_open_fifo_or_a_working_directory_outlasts_its_name` in `testing/regressions/test_stale_kernel_state.py` is expected to fail.
