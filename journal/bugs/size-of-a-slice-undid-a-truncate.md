# The size of another host's slice outlasted this host's truncate

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host truncated a file to 3 bytes while another host buffered a slice at 16 MiB. After both calls had returned, an append left the file position at 16 MiB. That happened in about half of such races.
It came with [buffering the slices of a followed file](followed-slice-waited-for-the-drives.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The follower ignores the size in a notice that is older than its own truncate. But it checked that first, and then waited for the truncate to release the kernel's inode lock.

**Fix.** It checks again after that wait, and fetches the size instead if it has truncated the file.

**Test.** `test_the_size_of_a_slice_does_not_outlast_the_followers_own_truncate` in `testing/regressions/test_stale_kernel_state.py`.
