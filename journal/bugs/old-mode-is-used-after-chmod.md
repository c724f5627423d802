# A directory's old mode is used just after `chmod` has returned

**Status:** partly fixed. **Kind:** security. **Area:** security.

**How it showed.** After another host's `chmod 700` of a directory had returned, a user could still open a file in it through a descriptor of the
directory, in about 1% of the tries. By reading, `access` can likewise use a mapped file's old mode at the start of a burst of writes.

**Cause.** The kernel ignores a reply with attributes if it has applied another since it asked, even an older one. Regular files get a new FUSE node
for this reason, but directories do not.

**Fix.** Once another host has changed an inode's owners or mode, the mount repeats the kernel's check against the present mode, for every lookup,
open, truncate by name, use of an extended attribute and change to a directory. It takes the caller's groups and capabilities from `/proc`.

`access` and `chdir` send no request after the kernel's check. So for ten seconds after such a change the mount looks at the system call behind a `GETATTR`,
and fails that request with `EACCES` if the present mode forbids the call.

The same short race remains in three cases:

- `access` for reading or writing a directory that the caller may still search. The same `GETATTR` is sent for a directory that is only on the way.
- A hidden caller's `access` and `chdir`, and its other calls if the new mode lets in the inode's group, because its groups cannot be seen.
- A call can be refused by the old mode after a `chmod` has allowed it.

Invalidating the kernel's attributes is no cure. `fuse_reverse_inval_inode` makes the kernel ignore the replies in flight, the new ones too, and keeps the old mode.
No notification sets a mode. What has not been tried: before it answers a `GETATTR` with a new mode, the mount could call `statx` on the directory twice, through its own
mount point, as it does to [move a directory](dot-dot-leads-to-the-old-parent.md). The first call makes the kernel ignore every older reply, and the second leaves it with the new mode.

**Cost.** For ten seconds after such a change, a caller in another PID namespace that is not root cannot use a capability to override the mode,
and other callers' `stat` of the inode can take an inspection.

**Test.** `test_another_hosts_chmod_of_a_directory_applies_at_once` in `testing/regressions/test_hostile_users.py`, the two tests after it, and for what remains
`test_access_goes_by_the_new_mode_of_a_directory_that_may_still_be_searched`.
