# `flock` on a directory does not exclude other hosts

**Status:** kernel limit. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Two hosts held `LOCK_EX` on one directory at the same time.

**Found by.** An independent review of the mount.

**Cause.** The kernel grants locks on directories by itself, and sends FUSE no request.

**Fix.** None is possible through FUSE. Lock a regular file instead. The system call, at `fs/locks.c:2176` in Linux 6.12, ends with

```c
if (f.file->f_op->flock)
        error = f.file->f_op->flock(f.file, (can_sleep) ? F_SETLKW : F_SETLK, lock);
else
        error = locks_lock_file_wait(f.file, lock);
```

and the second branch touches only the kernel's own list. In `fs/fuse/dir.c`, `fuse_init_dir` sets `inode->i_fop = &fuse_dir_operations` for every directory, whatever
the mount's options, and `fuse_dir_open` does not replace it. That table (line 2201) has `llseek`, `read`, `iterate_shared`, `open`, `release`, `fsync`, `unlocked_ioctl` and `compat_ioctl`, and no `flock`.

So `open`, `flock`, `close` sends the same requests as `open`, `close`, and the mount must decide at the `open`. If two hosts have the directory open, it would have to block one, or take a local lock
there on the other's behalf. A host that merely lists a directory would then make `flock` fail elsewhere. `/proc/locks` shows a lock only after it has been granted. The call's one other hook,
`security_file_lock`, needs a security module.

**Test.** `test_the_kernel_grants_flock_on_a_directory_without_asking_the_mount` in `testing/regressions/test_kernel_limits.py` takes the lock while the mount is frozen.
