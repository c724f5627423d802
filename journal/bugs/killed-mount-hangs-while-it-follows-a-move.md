# Killing a mount while it followed a directory's move hung its callers

**Status:** fixed. **Kind:** hang or crash. **Area:** other.

**How it showed.** Another host kept moving a working directory, and both of the mount's processes were killed. In 6 runs of 30, calls then waited for ever instead of giving `ENOTCONN`. No release had this bug.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** [The mount looks up the new path through itself](dot-dot-leads-to-the-old-parent.md). The kernel cannot kill a thread whose request has been received, and that thread kept `/dev/fuse` open.

**Fix.** The lookup runs on a thread that shares no descriptor but the standard three, so the device closes and the kernel fails the request.

**Test.** `test_killing_both_processes_ends_a_mount_that_is_following_a_move` in `testing/regressions/test_mount_recovery.py`.
