# Another host's `chmod` removed a bind mount that covered the file

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had a private file bind-mounted on a file in Catena, as containers do. Another host ran `chmod` on the covered file. The bind mount vanished at its next use,
so a write that was meant for the private file overwrote the shared one.

**Found by.** An outside tester of the clients.

**Cause.** After another host's `chmod` or `chown`, a lookup returned a new FUSE node, because the kernel [can ignore the new mode](../remembered-size.md#the-mode-too) for the old one.
When a name leads to another node, the kernel removes the mounts on it, in every namespace.

**Fix.** If the file is not open on this host, the lookup first makes the kernel fetch the new mode, [as for a directory](old-mode-is-used-after-chmod.md), and then keeps the node (`mount/src/adapter/modes.rs`).

The bind mount is still removed if the covered file is open on this host, as from outside the container, or if the mount cannot open its own files: without root, under a covered mount point,
or during a handover. Writes make the kernel ignore every reply, so for an open file the choice is between the old mode and a new node. The mount cannot see other namespaces' mounts in time to choose by them.
A file that is open only for reading could keep its node too, which has not been tried.

A tester who attacked the fix found one more case: the bind mount is removed if a hidden caller on this host has changed the file's attributes, as with `touch`, in the second before the lookup (71 times in 71).
The mount cannot see whether that caller has applied its reply, which has the old mode. By reading, a lookup during any caller's change does the same. Waiting out the second has not been tried.

**Cost.** The first lookup of the file after such a change takes about 1 ms longer.

**Test.** `test_a_bind_mount_on_a_file_outlasts_another_hosts_chmod_and_chown` in `testing/regressions/test_remembered_attributes.py`, which is expected to fail for an open file.
The test after it is expected to fail for a hidden caller's `touch`, and the next checks that the new mode still applies at once.
