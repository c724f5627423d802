# `catena remount` hangs a mount that its program is stored on

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** The command never returned, and every call on the mount hung.

**Cause.** Once the old serving process has ended, the successor's own page faults need the mount that it is about to serve. The supervisor waits for
it without limit.

**Fix.** Not yet attempted. Copy the program into memory, or refuse one that is on a Catena mount.

**Test.** `test_a_remount_with_a_program_on_the_mount_succeeds_or_is_refused` in `testing/regressions/test_mount_hangs.py`.
