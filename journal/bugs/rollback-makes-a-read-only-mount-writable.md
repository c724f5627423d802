# A rollback to 01a14f72 makes a read-only mount writable

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A container had a writable bind mount of a `--read-only` mount. Both releases refused its writes. After an upgrade of the mount and its rollback to 01a14f72, a write succeeded.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** The mount makes its superblock writable for its own calls (`mount/src/fuse/own_mount.rs`), and refuses changes itself. 01a14f72 relies on the superblock.

**Fix.** The supervisor runs the new program with `--version`, and refuses a protocol that it does not support. An upgrade in place keeps the old supervisor, and those before 0.3.0 make no such check.
So a new serving process [refuses to work under one](../oldest-release.md).

**Cost.** A remount starts up to three more processes.

**Test.** `test_a_mount_with_a_process_from_before_the_previous_release_is_not_taken_over` in `testing/regressions/test_inherited_mounts.py`, and `test_a_remount_refuses_a_program_from_before_the_previous_release` in `testing/regressions/test_restarts_of_mounts.py`, each with a stand-in for the old program.
`test_a_writable_bind_of_a_read_only_mount_takes_no_write_after_a_remount_or_a_rollback` in `testing/regressions/test_rights.py` checks a remount, and a rollback to the previous release.
