# After `mount -o remount,ro`, a file that another host shortens cannot be read

**Status:** fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** A mount was made read-only, or covered with a read-only bind mount. Another host shortened a file. `stat` and `open` then gave `EROFS`, and `sendfile` had not returned after 95 s.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** The mount lowers the kernel's size with its own `fchownat` through the mount point (`mount/src/fuse/settle.rs`), which must be writable.
Only a mount that starts as read-only has a private one. The page read retries for ever.

**Fix.** On `EROFS` the mount takes the inode lock with an `lseek` of its own, and gives the kernel the size in the answer to a `statx`, until it is seen to have applied it.
Making the superblock writable again would have undone the operator's command for every other mount of it.

**Cost.** On such a mount, lowering a size opens the file for a moment, which breaks a write lease (`F_SETLEASE`) on it.

**Test.** `test_a_mount_that_was_made_read_only_reads_a_file_that_another_host_shortens` in `testing/regressions/test_kernels_own_answers.py`.
