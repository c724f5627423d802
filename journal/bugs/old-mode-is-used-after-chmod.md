# A directory's old mode is used just after `chmod` has returned

**Status:** partly fixed. **Kind:** security. **Area:** security.

**How it showed.** After another host's `chmod 700` of a directory had returned, a user could still open a file in it through a descriptor of the
directory, in about 1% of the tries. By reading, `access` can likewise use a mapped file's old mode at the start of a burst of writes.

**Cause.** The kernel ignores a reply with attributes if it has applied another since it asked, even an older one. Regular files get a new FUSE node
for this reason, but directories do not.

**Fix.** Once another host has changed an inode's owners or mode, the mount repeats the kernel's check against the present mode, for every lookup,
open, truncate by name, use of an extended attribute and change to a directory. It takes the caller's groups and capabilities from `/proc`.

The same short race remains where the kernel sends no request after its check (`access`, `chdir`), and for a caller in another
PID namespace if the new mode lets in the inode's group, because that caller's groups cannot be seen. Invalidating the kernel's attributes is no cure.
`fuse_reverse_inval_inode` makes the kernel ignore the replies in flight, the new ones too, and keeps the old mode. Answering those with `ESTALE` would fail
`fstat`, which sends the same request and is not repeated.

**Cost.** For ten seconds after such a change, a caller in another PID namespace that is not root cannot use a capability to override the mode.

**Test.** `test_another_hosts_chmod_of_a_directory_applies_at_once` in `testing/regressions/test_hostile_users.py`, and for what remains
`test_access_answers_by_the_mode_that_another_host_has_just_set`.
