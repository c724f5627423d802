# On a mount, a snapshot's deletion that has waited through a restore still deletes

**Status:** open. **Kind:** lost data. **Area:** snapshots.

**How it showed.** By reading. A job takes a new snapshot, and deletes the old one. Meta's store is lost in between, so the deletion waits. The restore lacks the new snapshot, and the deletion then removes the only one.

**Found by.** An outside reading of that fix.

**Cause.** [The refusal of such calls](waiting-rename-is-replayed-on-a-restored-tree.md) needs the time at which the call began. The command's `ioctl` carries none, and it may have waited in its `open`. The Python package is covered.

**Fix.** None has been built. Have the command send the time of its start. The restore can be repeated until `restore finish`.

**Test.** None, because the loss has not been produced on a lab yet.
