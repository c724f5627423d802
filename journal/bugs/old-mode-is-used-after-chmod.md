# A directory's old mode is used just after `chmod` has returned

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** After another host's `chmod 700` of a directory had returned, a user could still open a file in it through a descriptor of the
directory, in about 1% of the tries. By reading, `access` can likewise use a mapped file's old mode at the start of a burst of writes.

**Cause.** The kernel ignores a reply with attributes if it has applied another since it asked, even an older one. Regular files get a new FUSE node
for this reason, but directories do not.

**Fix.** Not yet attempted. When the owner or mode has changed, make the kernel ignore older replies and start the call again.

**Test.** `test_another_hosts_chmod_of_a_directory_applies_at_once` in `testing/regressions/test_hostile_users.py`.
