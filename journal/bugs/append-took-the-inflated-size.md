# An append on a cut-off host took the inflated size for its position

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host was cut off for ten seconds, with a log open for reading and writing. After an append through `RWF_APPEND`, or with `O_APPEND` set by `fcntl`, the position was past 2^62, and the next `write` made the file 4 EiB long. With any `ulimit -f`, the process died of `SIGXFSZ`.

**Found by.** Reading the code, and then tests of partitions on a lab.

**Cause.** An append takes the [inflated size](../settled-sizes.md) for its offset. The mount kept appends waiting at the inode lock only if a descriptor had been opened to append, and only if that lock was free within 10 ms.

**Fix.** [The mount holds the lock](../shown-sizes.md#keeping-the-inflated-size-from-appends) of every such file that is open for writing. A write, `fsync` or `chmod` that had the lock first lowers the size before it is answered.
An append that still comes at the inflated size, and would set the position, waits for the cluster and fails once with `EINTR`, having changed nothing.

If the call that has the lock is killed while a process with `ulimit -f` waits in a write, it keeps the lock until the host is back. The kernel checks that limit before it sends a request (`generic_write_check_limits` in `fs/read_write.c`).

A `rename`, `link`, `unlink` or change of an extended attribute that had the lock first lowers the size too. After a crash the dead process's request still has the lock, and the successor lowers the size before it fails that request.
[The supervisor takes the lock](../inflating-from-the-supervisor.md) before it inflates a size.

**An `EINTR` in the races.** `catena-test races --faults pause` with seed 60109 found one append through `O_APPEND | O_SYNC` that gave `EINTR`, 0.3 s after its host had woken. Its descriptor had lost the file, and every other append through it gave `EIO`.
The refusal came before the check of the descriptor, and now comes after it. A forced test gives the same `EINTR` on release 0.3.0. The history does not show why the size was still inflated with the lock free. Reading found two ways, and both are closed:
the mount gave up its wait for the lock as soon as the host was back, and an inflation that met a lowering started again without asking whether it was still needed.
The test of a crash then showed a repetition that was refused too, in 1 run of 8. The likely cause was that the size was not lowered while a raise was in progress. The lowering now waits for that, and 24 runs of 24 passed.

**What is left to the kernel.** An append that waits for the lock ahead of the mount reads the inflated size if the call before it cannot lower that size. With `ulimit -f` it then gets `SIGXFSZ`, and otherwise `EINTR` once. It writes nothing, and sets no position.

- The call is a truncate that fails, or a `fallocate` or a copy that may extend the file. The kernel ignores the size in every other reply meanwhile (`FUSE_I_SIZE_UNSTABLE` in `fuse_change_attributes`, `fs/fuse/inode.c`), and an error carries none.
  Lowering the size before such a refusal was built, and helped in none of 22 runs.
- The call is killed while no process serves. The kernel takes back a request that has not been read (`request_wait_answer` in `fs/fuse/dev.c`).

The mount also lets an append through to that refusal if over 1,024 such files are open, if a punch is ahead of it, or if a crash fails a `rename`, `link` or `unlink` ahead of it.
Those refusals are needless, and not the kernel's. `catena-test races --faults expiry,crash` with seed 687431 met one: `EINTR` for an append behind a punch that failed.
So does the supervisor if it finds no descriptor for the file in `/proc/PID/fd`: the file is only registered with a ring, or a thread has it in a table of its own.

**Cost.** On a host that has been cut off for eight seconds, calls that need the inode lock of such a file cannot be killed until the host is back, or its mount is stopped.

**Test.** `testing/regressions/test_inflated_size.py`, where `test_an_append_behind_a_truncate_that_a_crash_fails_is_refused_once` pins the kernel's part, and
`test_an_append_behind_another_call_gets_the_true_size_when_the_process_wakes` in `testing/regressions/test_sizes_without_a_serving_process.py`.
