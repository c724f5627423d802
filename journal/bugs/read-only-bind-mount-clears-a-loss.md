# A sync in a read-only container clears another user's record of lost writes

**Status:** fixed. **Kind:** wrong answer. **Area:** security.

**How it showed.** Root in a container, with no capability and a read-only bind mount, ran `sync` on a checkpoint that had lost writes. Its owner's rename then published it.

**Found by.** An outside test of users' rights.

**Cause.** The mount took user 0 for someone who may write the file, and knows only its own `--read-only` flag.

**Fix.** Root needs the capabilities that a write would, unless it owns the file.

A sync through a read-only bind mount sends the same `OPEN` and `FSYNC` as `sync FILE`, which opens the file only for reading. So if there is a loss to clear, the mount finds the caller's descriptors for the file in `/proc`.
The loss is cleared only if `statfs` shows that one of them is on a writable mount. The caller's `mountinfo` would not do, since it lacks a mount that is detached or outside the caller's root.

**Cost.** If the caller cannot be inspected, or has no descriptor for the file, a sync through a read-only descriptor keeps the loss, and the mount's log says so. A sync through a writable descriptor needs no inspection.
A sync by `io_submit` through a read-only descriptor clears nothing. Beside a loop of read-only syncs of a file with a loss, an upgrade took up to 6.7 s.

**Test.** `test_root_without_capabilities_cannot_clear_another_users_loss` and `test_a_sync_through_a_read_only_bind_mount_clears_no_loss` in `testing/regressions/test_short_saves.py`.
