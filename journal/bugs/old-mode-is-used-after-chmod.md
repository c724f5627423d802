# A directory's old mode is used just after `chmod` has returned

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** After another host's `chmod 700` of a directory had returned, a user could still open a file in it through a descriptor of the
directory, in about 1% of the tries. By reading, `access` can likewise use a mapped file's old mode at the start of a burst of writes.

**Found by.** An independent review of the mount; the previous release's documents admitted part of it.

**Cause.** The kernel ignores a reply with attributes if it has applied another since it asked, even an older one.

**Fix.** The `GETATTR` for a permission check is answered only once [the kernel is known to have the present mode](../one-node.md#modes) (`mount/src/adapter/permissions.rs`).
So the kernel's own check is right for every inode, call and user. The mount [reaches its own files](../one-kind-of-mount.md#reaching-the-mounts-own-files) under a covered or detached mount point too.
If it cannot give the kernel the mode, the call fails.

An earlier fix repeated the kernel's check in the mount. That missed `access` on a directory, and could not undo a wrong refusal.

**Test.** `test_another_hosts_chmod_of_a_directory_applies_at_once` in `testing/regressions/test_hostile_users.py` and the tests after it, and
`test_another_hosts_chmod_applies_at_once_to_a_file_that_this_host_keeps_writing` in `testing/regressions/test_one_node.py`.
