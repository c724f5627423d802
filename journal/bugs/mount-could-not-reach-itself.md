# A mount that was started on `.`, or through a link, could not reach its own files

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** After `catena mount .`, a path through `..` failed in a directory that another host had moved. So it did if the mount point had been named by a symbolic link that was later removed.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The mount makes calls on its own files to move a directory, to apply a new mode, to take an inode lock and to keep pages. It went by the path on its command line, and `.` leads to the directory under the mount.
All of these then failed, as if the mount point were covered.

**Fix.** The serving process uses the path that the supervisor resolved when it mounted.

**Test.** `test_dot_dot_follows_a_move_however_the_mount_point_was_named` in `testing/regressions/test_stale_kernel_state.py`.
