# A short checkpoint could be published by renaming its directory

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced writes to a shard. Another host renamed the shard's directory, with no error.

**Found by.** A review of the documented exceptions, and then a test on a lab.

**Cause.** A rename checked only the inode that it moved.

**Fix.** The rename gives `EIO` once if a file below has dropped writes, or a silent writer with unsynced ones (`meta/src/volume/losses_below.rs`). The mount's log names the files.

**Cost.** While any file of the volume has a loss or another host's unsynced writes, meta walks the renamed tree, and answers nobody else meanwhile. If such a writer is below, the rename waits until it is heard: 0.4 s, or 2 s if it is dead. A meta leader of 0.2.0 reports nothing.

**Still open.** Lost stores to a mapping fail only the renames on their own host. The kernel reports no store, so meta cannot know of a dead host's. A host that drops stores does not tell meta either.

**Test.** `test_a_directorys_rename_reports_another_hosts_dropped_stores`, which is expected to fail, and `test_a_directorys_rename_reports_a_loss_below_it_once` in `testing/regressions/test_silent_hosts.py`.
