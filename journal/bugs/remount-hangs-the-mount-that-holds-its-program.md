# `catena remount` hung a mount that its program was stored on

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The command never returned, and every call on the mount hung.

**Found by.** An independent review of the mount.

**Cause.** Once the old serving process has ended, the successor's own page faults need the mount that it is about to serve. The supervisor waits for
it without limit.

**Fix.** The supervisor copies a program that is on a FUSE mount into memory, and runs the copy. Credentials on the mount would hang a restart in the same way, so `remount` refuses them.
A supervisor is not replaced by `remount`, so the copy protects only mounts that this release started.

**Test.** `test_a_remount_with_a_program_on_the_mount_succeeds_or_is_refused` in `testing/regressions/test_mount_hangs.py`. `test_a_remount_refuses_credentials_on_the_mount` in the same file.
