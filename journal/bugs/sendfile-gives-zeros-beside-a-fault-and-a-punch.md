# `sendfile` gives zeros past the end, beside a page fault and a punch

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host had shortened an open file from 3,000 bytes to ten. On this host a page fault, a punch and a `sendfile` then met in the last page. `sendfile` gave the ten bytes, and zeros up to the old size.

**Found by.** A reading of the mount's time limits.

**Cause.** A short page read [waits until the kernel's size has been lowered](sendfile-gives-zeros-past-the-end.md), which needs the inode lock. An answered punch keeps that lock while it waits for the very page.
After 25 attempts the mount answers the fault anyway. The page then serves `sendfile` too, without a request, until the punch has returned and a settle has dropped it.

**Fix.** The same happened whenever the caller of a `chmod` or a truncate waited that long for a core. The read now waits for a thread that is runnable.
A punch, and a `ZERO_RANGE` with `FALLOC_FL_KEEP_SIZE`, lower the size before they change the file, as `lseek` does.

**What remains.** A `ZERO_RANGE` that may extend the file, during which the kernel ignores sizes (`FUSE_I_SIZE_UNSTABLE`). By the code, also another host's truncate during the punch, and a truncate that could keep no lease.
Waiting would never end. Failing the read would kill a correct program with `SIGBUS`, at an address inside the file, even if nobody calls `sendfile`.

**Test.** `test_sendfile_gives_no_zeros_beside_a_fault_and_a_starved_chmod` and `test_sendfile_gives_no_zeros_beside_a_fault_and_a_punch` in `testing/regressions/test_remembered_size.py`. The case `ZERO_RANGE` is expected to fail.
