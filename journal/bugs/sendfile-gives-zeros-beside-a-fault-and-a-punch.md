# `sendfile` gave zeros past the end, beside a page fault and a punch

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host had shortened an open file from 3,000 bytes to ten. On this host a page fault, a punch and a `sendfile` then met in the last page. `sendfile` gave the ten bytes, and zeros up to the old size.

**Found by.** A reading of the mount's time limits.

**Cause.** A short page read [waits until the kernel's size has been lowered](sendfile-gives-zeros-past-the-end.md), which needs the inode lock. An answered punch keeps that lock while it waits for the very page.
After 25 attempts the mount answered the fault anyway. The page then served `sendfile` too, without a request, until the punch had returned and a settle had dropped it.

**Fix.** These rules keep a short page read from meeting too large a size that it cannot lower, or make that harmless:

- The size is [lowered before the other host's truncate returns](../seen-sizes.md). So the rest concerns only a truncate that runs at the same time as the punch.
- The read waits for a holder of the lock that only needs a core.
- If an append's caller undoes a lowering that was made without the lock, the mount repeats it while the first still waits for the page.
- A punch, and a `ZERO_RANGE` with `FALLOC_FL_KEEP_SIZE`, lower the size before they change the file, as `lseek` does, and again afterwards under the lease that they keep.
- The kernel ignores sizes during a `ZERO_RANGE` that may extend the file (`set_bit(FUSE_I_SIZE_UNSTABLE, &fi->state)` in `fuse_file_fallocate`).
  If the size is too large and the last page is being read, that call fails in place of the read. It gives `EINTR` if it has changed nothing, and otherwise `EIO`.
- If the size still cannot be lowered, a fault is answered only while the processes that have the file open are [paused](../paused-mappers.md), and the page is dropped again before they go on.
  That takes another host's truncate during this host's own truncate of that page, or a fault in the moment between the answer to a `ZERO_RANGE` and the kernel's zeroing.

**Cost.** If one of those processes may be in a `sendfile` or a `splice` at that moment, the page read fails instead, and the fault can get [`SIGBUS`](load-inside-a-file-gives-sigbus.md).
Failing every such read was built twice. A stress test of two hosts' truncates first got `SIGBUS` inside the file within ten seconds. After the other rules it still met the case in one of 17 runs.

**Test.** `test_sendfile_gives_no_zeros_beside_a_fault_and_a_call_that_waits_for_a_page` and `test_a_fault_succeeds_beside_a_call_that_waits_for_a_page` cover the last rule. The rest is covered by `test_sendfile_gives_no_zeros_beside_a_fault_and_a_starved_chmod`, `test_sendfile_gives_no_zeros_beside_a_fault_and_a_punch` and `test_sendfile_gives_no_zeros_beside_a_fault_a_punch_and_a_truncate`
in `testing/regressions/test_remembered_size.py`, and `test_a_punch_and_a_fault_succeed_although_a_truncate_overtakes_the_punch` there.
