# Following another host's move could leave the recovery table incomplete

**Status:** fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** Another host moved a process's working directory to a long name. The mount's next crash then ended it, although no memory was short.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The thread that [makes the kernel follow a move](dot-dot-leads-to-the-old-parent.md) has none of the process's descriptors. It also saved the directory's
record, and so failed if the recovery table had to grow. The thread that it started to try again had no descriptors either.

**Fix.** The record is saved after that thread has ended.

**Test.** `test_a_mount_survives_a_crash_after_it_has_followed_a_move_to_a_long_name` in `testing/regressions/test_stale_kernel_state.py`.
