# `copy_file_range`, `sendfile` and asynchronous reads report a false end of file

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host extended an open file and synced it. These calls, and `splice`, stopped at the old size until the next
`stat` or `open`, and a load there gave `SIGBUS`.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** The kernel compares the offset with the remembered size, and returns 0 without asking the mount.

**Fix.** A host that has a file open for reading, with or without writing, [follows its size](../followed-sizes.md). A call that changes the size, synced or not, returns only once every
follower has raised its remembered size.

**Cost.** While another host follows a file, each write that extends it, other than in a slice, is as slow as a synced one, and waits for up to 11 s if a follower has died.
A write that [may be an append](valid-calls-fail-with-no-fault.md) is refused at more offsets on a host that follows, unless the mount [gets the kernel's inode lock](../followed-sizes.md#raising-under-the-inode-lock).
Hosts that open one checkpoint with `O_RDWR` and extend it follow each other, so each write [waits for all of them](followed-slice-waited-for-the-drives.md). Files that no other host has open cost nothing more.

**A host that is cut off** [inflates](../settled-sizes.md) those sizes before its lease ends. Every read then reaches the mount, and waits. A `stat` or a truncate can no longer undo a raise.

**If the serving process is frozen, or keeps crashing,** [the supervisor inflates them](../inflating-from-the-supervisor.md). A mount that release 0.3.0 began has a supervisor that does not, until it is unmounted.

**What is left to the kernel.** If the supervisor is frozen too, nothing runs that could inflate the size. The kernel then ends these calls at the old size with no request:
`if ((iov_iter_rw(iter) == READ) && (offset >= i_size)) return 0;` in `fuse_direct_IO` (`fs/fuse/file.c`). Other hosts cannot tell such a host from a dead one, so they cannot wait for it.
A file's inflation also waits for the last thread that sought its end, changed its attributes or read its last page, for as long as that thread gets no core. The kernel acts on such an answer only when its caller runs, and the inflation must come after that.

**Test.** `test_reading_reaches_the_bytes_that_another_host_has_added` and the tests after it in `testing/regressions/test_stale_kernel_state.py`, and `test_calls_at_the_old_end_wait_until_a_cut_off_host_is_back` in
`testing/regressions/test_remembered_size.py`. `test_a_frozen_serving_process_causes_no_false_end_of_file` there and `testing/regressions/test_sizes_without_a_serving_process.py` cover the supervisor.
`test_a_frozen_mounts_kernel_ends_an_asynchronous_read_at_the_old_size` pins the kernel's part.
