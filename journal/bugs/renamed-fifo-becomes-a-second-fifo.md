# A FIFO that another host renames becomes a second FIFO

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A reader had the FIFO open. After the rename, a writer on the reader's host got `ENXIO` under the new name, as if there were no
reader.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The new name got a new FUSE node, and the kernel keeps one pipe for each node.

**Fix.** A FIFO or a socket keeps its node, unless the lookup may be the second of a rename, which the kernel would then [report as done without asking
meta](../rename-races.md). A rename holds the directory's lock from before its first lookup, and `FUSE_NOTIFY_INVAL_ENTRY` takes that lock. So after each lookup the mount waits until
the lock has been free, and then knows that no such rename is left. This needs no knowledge of the caller, and `open`, `connect` and `stat` return only afterwards.

A second FIFO can still appear if a hidden caller opens the new name while another's lookup of the old name has not been ruled out in this way. That normally takes
microseconds, but lasts for as long as a stalled call keeps the old directory's lock. Later opens get the first FIFO again.

**Cost.** A hidden caller's `open` or `stat` of a FIFO or socket waits for the calls in progress in its directory, for about a second at most.

**Test.** `test_a_fifo_keeps_its_reader_when_it_is_moved_out_of_a_busy_directory` is expected to fail. For the fix: `test_a_fifo_keeps_its_reader_when_another_host_renames_it` and
`test_only_one_host_wins_the_rename_of_a_fifo` in `testing/regressions/test_stale_kernel_state.py`.
