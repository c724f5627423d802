# A rollback to 01a14f72 makes a read-only mount writable

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** A container had a writable bind mount of a `--read-only` mount. Both releases refused its writes. After an upgrade of the mount and its rollback to 01a14f72, a write succeeded.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** The mount makes its superblock writable for its own calls (`mount/src/fuse/own_mount.rs`), and refuses changes itself. 01a14f72 relies on the superblock.

**Fix.** In part. The supervisor runs the new program with `--version`, and refuses a protocol that it does not support. No field of the `Prepared` report tells 01a14f72 from 0.2.0, which must still be admitted.
An upgrade in place keeps the old supervisor, which makes no such check. The serving process cannot make it instead, because it is not told who succeeds it. Unmounting and mounting again closes the gap.

**Cost.** A remount starts one more process.

**Test.** None for an old supervisor, because that needs builds of both older releases. For the refusal, `test_a_remount_refuses_a_program_from_before_the_previous_release` in `testing/regressions/test_restarts_of_mounts.py`, with a stand-in for the old program.
`test_a_writable_bind_of_a_read_only_mount_takes_no_write_after_a_remount_or_a_rollback` in `testing/regressions/test_rights.py` checks a remount, and a rollback to the previous release.
