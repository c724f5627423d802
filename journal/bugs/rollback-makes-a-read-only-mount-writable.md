# A rollback to 01a14f72 makes a read-only mount writable

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A container had a writable bind mount of a `--read-only` mount. Both releases refused its writes. After an upgrade of the mount and its rollback to 01a14f72, a write succeeded.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** The mount makes its superblock writable for its own calls (`mount/src/fuse/own_mount.rs`), and refuses changes itself. 01a14f72 relies on the superblock.

**Fix.** None has been built. Refuse to hand over to a process of that release.

**Test.** None for that rollback, which needs a build of 01a14f72. `test_a_writable_bind_of_a_read_only_mount_takes_no_write_after_a_remount_or_a_rollback` in `testing/regressions/test_rights.py` checks a remount, and a rollback to the previous release.
