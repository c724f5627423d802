# A directory's old mode is used just after `chmod` has returned

**Status:** partly fixed. **Kind:** security. **Area:** security.

**How it showed.** After another host's `chmod 700` of a directory had returned, a user could still open a file in it through a descriptor of the
directory, in about 1% of the tries. By reading, `access` can likewise use a mapped file's old mode at the start of a burst of writes.

**Found by.** An independent review of the mount; the previous release's documents admitted part of it.

**Cause.** The kernel ignores a reply with attributes if it has applied another since it asked, even an older one. Regular files get a new FUSE node
for this reason, but directories do not.

**Fix.** Before the mount answers a user's `GETATTR` with a directory's new mode, it calls `statx` on the directory itself (`mount/src/adapter/modes.rs`).
The kernel then ignores every older reply, and the mount repeats the call until the kernel has applied one. So the kernel's own check is right for every call and
every caller, whether it allows or refuses. No notification would do: `fuse_reverse_inval_inode` makes the kernel ignore the new replies too, and keeps the old mode.

The mount opens the directory by a file handle, through its mount point. That fails if the mount point is covered or detached, or if the mount lacks `CAP_DAC_READ_SEARCH`, as in a user namespace before Linux 6.11.
So once another host has changed an inode's owners or mode, the mount also repeats the kernel's check against the present mode, for every lookup,
open, truncate by name, use of an extended attribute and change to a directory. It takes the caller's groups and capabilities from `/proc`.
`access` and `chdir` send no request after the kernel's check, so for ten seconds the mount looks at the system call behind a `GETATTR`,
and fails that request with `EACCES` if the present mode forbids the call.

Where only that second check works, the same short race remains in three cases:

- `access` for reading or writing a directory that the caller may still search. The same `GETATTR` is sent for a directory that is only on the way.
- A hidden caller's `access` and `chdir`, and its other calls if the new mode lets in the inode's group, because its groups cannot be seen.
- A call can be refused by the old mode after a `chmod` has allowed it.

By reading, only the second check covers a `utimensat` on the directory whose reply, with the old mode, the kernel applies late. The kernel never ignores such a reply.
Neither check applies to user 0, which matters only if it has dropped `CAP_DAC_OVERRIDE`.

**Cost.** The first call that passes a directory after such a change takes about 1 ms longer. For ten seconds, a caller in another PID namespace that is not root cannot use a capability to override the mode,
and other callers' `stat` of the inode can take an inspection.

**Test.** `test_another_hosts_chmod_of_a_directory_applies_at_once` in `testing/regressions/test_hostile_users.py` and the tests after it, and for what remains
`test_access_goes_by_the_new_mode_although_the_mount_point_is_covered`.
