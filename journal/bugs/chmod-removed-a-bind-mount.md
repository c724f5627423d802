# Another host's `chmod` removed a bind mount that covered the file

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had a private file bind-mounted on a file in Catena, as containers do. Another host ran `chmod` on the covered file. The bind mount vanished at its next use,
so a write that was meant for the private file overwrote the shared one.

**Found by.** An outside tester of the clients.

**Cause.** After another host's `chmod` or `chown`, a lookup returned a new FUSE node, because the kernel [can ignore the new mode](../remembered-size.md#the-mode-too) for the old one.
When a name leads to another node, the kernel removes the mounts on it, in every namespace.

**Fix.** A file [keeps its node](../one-node.md), open or not, and the mount gives the kernel the new mode with a call of its own.

**Test.** `test_a_bind_mount_on_a_file_outlasts_another_hosts_chmod_and_chown` in `testing/regressions/test_remembered_attributes.py`, and the two tests after it.
