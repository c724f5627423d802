# A mount's guard could abort another file system, or be kept from its work

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A mount ended, and another FUSE file system got its connection's number before [the guard](killed-mount-keeps-its-connection.md) had noticed. The guard went on to watch that one,
and aborted it because its server's main thread had exited. And a user who kept `/dev/fuse` open from an earlier mount with the same number passed for a live process of the mount.
When the mount was killed, its calls hung and the guard never ended. Neither bug was released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The guard knew its connection only by number. The kernel gives that number to the next mount, and `/proc` goes on showing it for the old descriptors.

**Fix.** The supervisor opens the connection's directory in `fusectl`, and gives it to the guard. That directory never leads to another connection, and the guard ends when it is empty.
Only processes of the user who mounted count. A mount that cannot open the directory could abort nothing, and now starts no guard.

**Test.** `test_a_guard_leaves_a_later_connection_with_the_same_number_alone` and the test after it in `testing/regressions/test_mount_hangs.py`.
