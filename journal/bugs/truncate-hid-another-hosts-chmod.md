# A truncate hid another host's `chmod`

**Status:** partly fixed. **Kind:** security. **Area:** security.

**How it showed.** A file's owner kept truncating it, on a busy core. After another host's `chmod 600` had returned, another user could still open and read the file, in 2 of 669 tries.
After `chmod 644` she was refused in 81 of 669. The previous release does this too.

**Found by.** A tester who attacked the fix for [a removed bind mount](chmod-removed-a-bind-mount.md).

**Cause.** From the start of a truncate until its caller runs again, the kernel ignores every other reply with attributes. If the truncate's reply was the first to carry the new mode,
the mount took that mode as applied. So it neither [repeated the kernel's check](old-mode-is-used-after-chmod.md) nor gave lookups a new FUSE node.

**Fix.** The owners and the mode in a truncate's reply count as those of a reply that the kernel may ignore.

**Cost.** A truncate no longer ends the mount's doubt about a node's mode, so a file that is open can get an alias after another host's `chmod` where it did not before. Not measured.

**What remains.** A lookup that overlaps the serving of a truncate keeps the node, because the mount cannot tell there whose change it sees. The kernel then checks by the old mode, and can refuse a call that the new mode allows.
With the tester's steps, 307 of 3,549 opens were still refused after `chmod 644`, and none of 3,549 was let in after `chmod 600`.
Only the mount's second check stops a call that the new mode forbids, and by reading that has [its gaps for hidden callers](old-mode-is-used-after-chmod.md) here too, on any mount. Giving such a lookup a new node has not been tried.

**Test.** `test_another_hosts_chmod_applies_before_a_truncates_caller_has_run_again` in `testing/regressions/test_remembered_attributes.py`, which is expected to fail at times for the refusal.
