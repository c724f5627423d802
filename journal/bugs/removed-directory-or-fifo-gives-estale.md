# A removed working directory, FIFO or `O_PATH` descriptor gives `ESTALE`

**Status:** partly fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** About a second after an open FIFO was removed, `fstat` gave `ESTALE`, although reads and writes worked. So did `fstat` of a removed file's `O_PATH` descriptor.
In a removed working directory, `stat(".")` and `chdir("..")` gave `ESTALE`, and so did a create, which should give `ENOENT`. One host is enough. The previous release does the same.

**Found by.** An outside tester of meta.

**Cause.** The kernel sends no `OPEN` for these uses, so the client does not hold the inode, and meta deletes it. `GETATTR` then fails, and the kernel needs it for each step of a path.

**Fix.** The mount answers with the kernel's own copy of the attributes, and no links (`mount/src/adapter/deleted.rs`). `fchmod`, `fchown` and `futimens` change that copy. Names in such a directory give `ENOENT`.
A path that has just been resolved to the inode still gets `ESTALE`, which it needs in order to start over.

**What is left.** An `open` through `/proc/self/fd`, a change by path such as `chmod(".")`, and calls on extended attributes fail, because the inode is gone. The mount could hold every inode for which the kernel has a node.
But the kernel keeps the node of a name that another host has removed until that name is next used, so the space of removed files would not come back.

**Cost.** None.

**Test.** `test_an_open_fifo_or_a_working_directory_outlasts_its_name` and `test_the_mode_of_a_removed_fifo_can_be_changed` in `testing/regressions/test_stale_kernel_state.py`. `test_a_removed_file_can_be_opened_through_its_path_descriptor` there is expected to fail.
