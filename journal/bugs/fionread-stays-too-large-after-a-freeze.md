# `FIONREAD` stays too large on a host that was frozen during a truncate

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had logs of 30 bytes open for reading, and was frozen for 12 s. Other hosts appended to them, and truncated them to 5 bytes. 7.5 s after the thaw, `FIONREAD` still gave 30, and twice 62. Reads were right.

**Found by.** An outside test of tailed logs, on 3 labs of 12. One of those ran `59ebed6e`, and so lacked [the changes to them](../tailed-logs.md), though it did not give 62.

**Cause.** If the session rejoined before the sizes had been inflated, `resume_file` (`mount/src/adapter/sizes/following.rs`) only raised the kernel's size. The 62 was probably the size in a notice from before the freeze.

**Fix.** A file that is followed again is also lowered, if its size is smaller than the kernel's may be. Sizes that were fetched before that are fetched again, and a notice from before the last join gives no buffered size.
A file on which the host had got a new lease first was not followed again at all, and so missed growth too. Each expiry is now remembered until the size has been fetched.

**Cost.** After a remount, the mount takes the inode lock of each open file that has been longer than it is.

**Test.** `test_fionread_follows_a_truncate_that_a_frozen_host_has_missed` in `testing/regressions/test_lowered_sizes.py`. It stops the thread that inflates, which otherwise nearly always comes first.
