# `sendfile` gives zeros past the end, beside a page fault and a punch

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host had shortened an open file from 3,000 bytes to ten. On this host a page fault, a punch and a `sendfile` then met in the last page. `sendfile` gave the ten bytes, and zeros up to the old size.

**Found by.** A reading of the mount's time limits.

**Cause.** A short page read [waits until the kernel's size has been lowered](sendfile-gives-zeros-past-the-end.md), which needs the inode lock. An answered punch keeps that lock while it waits for the very page.
After 25 attempts the mount answered the fault anyway. The page then served `sendfile` too, without a request, until the punch had returned and a settle had dropped it.

**Fix.** No short page read is answered while the kernel's size is larger, whoever asked for it. If it can wait no longer, it fails. Three rules keep that from a correct program:

- The read waits for a holder of the lock that only needs a core.
- A punch or a `ZERO_RANGE` lowers the size before it changes the file, as `lseek` does.
- The kernel ignores sizes during a `ZERO_RANGE` without `FALLOC_FL_KEEP_SIZE` (`set_bit(FUSE_I_SIZE_UNSTABLE, &fi->state)` in `fuse_file_fallocate`). If a read of the last page is then waiting, that call gives `EINTR`.

A fault can still get `SIGBUS`, and `sendfile` `EINTR`, if it arrives in the moment between the answer to such a call and the kernel's zeroing, or if another host shortens the file during a punch or a truncate of that page.
Failing only the read would have been simpler. But the kernel repeats a fault's read just once, and the faulting thread locks the page again before the punch has woken up.

**Test.** The three tests named `test_sendfile_gives_no_zeros_beside_a_fault_and_...` in `testing/regressions/test_remembered_size.py`.
