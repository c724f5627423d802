# `sendfile` gives zeros past the end, beside a page fault and a punch

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host had shortened an open file from 3,000 bytes to ten. On this host a page fault, a punch and a `sendfile` then met in the last page. `sendfile` gave the ten bytes, and zeros up to the old size.

**Found by.** A reading of the mount's time limits.

**Cause.** A short page read [waits until the kernel's size has been lowered](sendfile-gives-zeros-past-the-end.md), which needs the inode lock. An answered punch keeps that lock while it waits for the very page.
After 25 attempts the mount answered the fault anyway. The page then served `sendfile` too, without a request, until the punch had returned and a settle had dropped it.

**Fix.** These rules keep a short page read from meeting too large a size that it cannot lower:

- The size is [lowered before the other host's truncate returns](../seen-sizes.md). So the rest concerns only a truncate that runs at the same time as the punch.
- The read waits for a holder of the lock that only needs a core.
- If an append's caller undoes a lowering that was made without the lock, the mount repeats it while the first still waits for the page.
- A punch, and a `ZERO_RANGE` with `FALLOC_FL_KEEP_SIZE`, lower the size before they change the file, as `lseek` does, and again afterwards under the lease that they keep.
- The kernel ignores sizes during a `ZERO_RANGE` that may extend the file (`set_bit(FUSE_I_SIZE_UNSTABLE, &fi->state)` in `fuse_file_fallocate`).
  If the size is too large and the last page is being read, that call fails in place of the read. It gives `EINTR` if it has changed nothing, and otherwise `EIO`.

**What remains.** The mount still answers a fault as a last resort, and `sendfile` can then give that page's zeros until the lock's holder has returned. That takes another host's truncate during this host's own truncate of that page,
or a fault in the moment between the answer to a `ZERO_RANGE` and the kernel's zeroing. Failing such a read was built: a stress test of two hosts' truncates then got `SIGBUS` inside the file within ten seconds.

**Test.** None shows what remains, because no test has forced a `sendfile` into that moment. The rest is covered by `test_sendfile_gives_no_zeros_beside_a_fault_and_a_starved_chmod`, `test_sendfile_gives_no_zeros_beside_a_fault_and_a_punch` and `test_sendfile_gives_no_zeros_beside_a_fault_a_punch_and_a_truncate`
in `testing/regressions/test_remembered_size.py`, and `test_a_punch_and_a_fault_succeed_although_a_truncate_overtakes_the_punch` there.
