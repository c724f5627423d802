# A short checkpoint could be published by renaming its directory

**Status:** partly fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced writes to a shard. Another host renamed the shard's directory, with no error.

**Found by.** A review of the documented exceptions, and then a test on a lab.

**Cause.** A rename checked only the inode that it moved.

**Fix.** The rename gives `EIO` once if a file below has dropped writes, or a silent writer with unsynced ones (`meta/src/volume/losses_below.rs`). The mount's log names the files.
A host that drops stores to a mapping tells meta at once, at format level 6, and again when a sync has reported them, even after a remount.

**Cost.** While any file of the volume has a loss or another host's unsynced writes, meta walks the renamed tree, and answers nobody else meanwhile. If such a writer is below, the rename waits until it is heard: 0.4 s, or 2 s if it is dead. A meta leader of 0.2.0 reports nothing.

**Still open.** The kernel reports no store, so meta cannot know of those of a host that is dead or still cut off. A host that has only loaded from a writable mapping sends the same requests as one that has stored to it.
So no exact report is possible. Meta could fail the rename for every silent host with such a mapping, even if all is synced. That needs a commit before each file's first page fault, and has not been built.

A new meta leader also forgets the dropped stores that it was told of. Storing them in meta's log was built, and undone. Only the host that dropped them tells meta of a sync.
Once that host had died, every new leader failed a rename again, although another host had rewritten and synced the file. Other hosts' syncs must first be made to report and clear such a loss.

**Test.** `test_a_directorys_rename_reports_a_dead_hosts_stores`, which is expected to fail, `test_a_directorys_rename_reports_another_hosts_dropped_stores` and `test_a_directorys_rename_reports_a_loss_below_it_once` in `testing/regressions/test_silent_hosts.py`. The second is expected to fail after a failover.
