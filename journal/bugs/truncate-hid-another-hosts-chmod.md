# A truncate hid another host's `chmod`

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A file's owner kept truncating it, on a busy core. After another host's `chmod 600` had returned, another user could still open and read the file, in 2 of 669 tries.
After `chmod 644` she was refused in 81 of 669. The previous release does this too.

**Found by.** A tester who attacked the fix for [a removed bind mount](chmod-removed-a-bind-mount.md).

**Cause.** From the start of a truncate until its caller runs again, the kernel ignores every other reply with attributes. If the truncate's reply was the first to carry the new mode,
the mount took that mode as applied. So it neither [repeated the kernel's check](old-mode-is-used-after-chmod.md) nor gave lookups a new FUSE node.

**Fix.** The mode in a truncate's reply counts only once its caller is known to have run. Until then, a permission check [waits for the inode lock](../one-node.md#modes), under which the mount gives the kernel the present mode.

**Test.** `test_another_hosts_chmod_applies_before_a_truncates_caller_has_run_again` in `testing/regressions/test_remembered_attributes.py`.
