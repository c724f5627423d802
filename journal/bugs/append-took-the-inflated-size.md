# An append on a cut-off host took the inflated size for its position

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host was cut off for ten seconds, with a log open for reading and writing. After an append through `RWF_APPEND`, or with `O_APPEND` set by `fcntl`, the position was past 2^62, and the next `write` made the file 4 EiB long. With any `ulimit -f`, the process died of `SIGXFSZ`.

**Found by.** Reading the code, and then tests of partitions on a lab.

**Cause.** An append takes the [inflated size](../settled-sizes.md) for its offset. The mount kept appends waiting at the inode lock only if a descriptor had been opened to append, and only if that lock was free within 10 ms.

**Fix.** [The mount holds the lock](../shown-sizes.md#keeping-the-inflated-size-from-appends) of every such file that is open for writing. A write, `fsync` or `chmod` that had the lock first lowers the size before it is answered.
An append that still comes at the inflated size, and would set the position, waits for the cluster and fails once with `EINTR`, having changed nothing.

If the call that has the lock is killed while a process with `ulimit -f` waits in a write, it keeps the lock until the host is back. The kernel checks that limit before it sends a request (`generic_write_check_limits` in `fs/read_write.c`).

**What remains.** An append gets past the lock if it waits behind another kind of call, such as a `rename`, or if the serving process is replaced, or over 1,024 such files are open. With `ulimit -f` it then gets `SIGXFSZ`, and otherwise `EINTR`.
`catena-test races --faults expiry` met this behind a truncate that failed. Lowering the size before that refusal was built, and helped in none of 22 runs: the kernel ignores other replies' sizes during a truncate (`FUSE_I_SIZE_UNSTABLE`), and an error carries none.

**Cost.** On a host that has been cut off for eight seconds, calls that need the inode lock of such a file cannot be killed until the host is back, or its mount is stopped.

**Test.** `testing/regressions/test_inflated_size.py`, where `test_an_append_does_not_exceed_the_size_limit_when_the_serving_process_crashes` and `test_an_append_behind_a_truncate_that_fails_gets_the_true_size` are expected to fail.
