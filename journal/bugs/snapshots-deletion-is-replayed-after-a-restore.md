# On a mount, a snapshot's deletion that has waited through a restore still deletes

**Status:** fixed. **Kind:** lost data. **Area:** snapshots.

**How it showed.** A job takes a new snapshot, and deletes the old one. Meta's store is lost in between, so the deletion waits. The restore lacks the new snapshot, and the deletion then removes the only one.

**Found by.** An outside reading of that fix.

**Cause.** [The refusal of such calls](waiting-rename-is-replayed-on-a-restored-tree.md) needs the time at which the call began. The command's `ioctl` carries none, and it may have waited in its `open`. The Python package is covered.

**Fix.** The `ioctl` says how long ago the command began, before it opened the directory. The mount refuses the deletion with `EIO` if it has learned of a restore since then. A command of the previous release is dated by its permit, so it is covered unless it waited in its `open`.

**Cost.** The deletion also fails if the restore lost no snapshot. It can be repeated.

**Test.** `test_a_deletion_that_waited_through_a_restore_leaves_the_only_snapshot` in `testing/regressions/test_snapshots_beside_losses.py`.
