# A file's new owner is refused through a descriptor from before the `chown`

**Status:** partly fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A user had a file open, and root on another host gave it to her. Her `fchmod`, `fchown` and `futimens` gave `EPERM`, however often she repeated them.

**Found by.** Running real programs on a lab's mounts.

**Cause.** The kernel checks its cached owner, and sends no request. Only a lookup or a `stat` corrects that owner, and `mount/src/adapter/owners.rs` covers only the former one.

**Fix.** A `chown` is announced to the hosts that [follow](../followed-sizes.md) the file, as a truncate is. It returns once each has given its kernel the new owner, or [has tried for 250 ms](chown-hung-beside-a-growing-write.md) and goes on trying.
The recall of the lease on the attributes could not serve for that, because it comes before the change.

**What is left.** A descriptor that is write-only, or of a directory, follows nothing. `fuse_do_setattr` in `fs/fuse/dir.c` calls `setattr_prepare` before it sends any request. Call `fstat` first.

**Cost.** A `chown` of a file that another host is reading waits for that host, and for up to 11 s if it has died.

**Test.** `test_a_user_may_change_an_open_file_that_another_host_has_given_her` in `testing/regressions/test_kernels_own_answers.py`. Its cases with `O_WRONLY` are expected to fail.
