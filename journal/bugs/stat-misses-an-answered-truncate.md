# A `stat` gave the old size while a growing truncate's caller waited for a core

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** During an `ftruncate` from 4 to 8 MB, a read on the same host saw the longer file. A later `fstat` gave 4 MB. It returned 4 ms before the truncate did.

**Found by.** A run of `catena-test chaos` that failed, in CI.

**Cause.** While a truncate is under way, some kernels give `stat` [the smaller of the reply's size and their own](../remembered-size.md). So the mount raises the kernel's size before it replies.
Since [the redesign](../settled-sizes.md), it went by the size that the *next holder of the inode lock* will find. That includes a truncate that has been answered, but `stat` takes no lock,
and the kernel has the old size until the truncate's caller runs again.

Reading found a second gap. If a shrinking truncate came between the fetch and the raise, the raise was to the new size and the reply had the earlier one. The kernel's own, still older size could then win.

**Fix.** If the size depends on an answered truncate, the mount asks the kernel which it has. Only if that is too small does the `stat` wait. The reply has the attributes of the raise's last fetch.

Waiting for every such truncate to return was rejected: a caller that has the inode lock can send `GETATTR`, and no settle could then end the wait.

**Test.** `test_a_stat_gives_the_size_of_a_truncate_whose_caller_waits_for_a_core` in `testing/regressions/test_remembered_size.py`. No test shows the second gap.
