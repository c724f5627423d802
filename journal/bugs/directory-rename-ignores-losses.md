# A short checkpoint could be published by renaming its directory

**Status:** kernel limit. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced writes to a shard. Another host renamed the shard's directory, with no error.

**Found by.** A review of the documented exceptions, and then a test on a lab.

**Cause.** A rename checked only the inode that it moved.

**Fix.** The rename gives `EIO` once if a file below has dropped writes, or a silent writer with unsynced ones (`meta/src/volume/losses_below.rs`). The mount's log names the files.
A host that drops stores to a mapping tells meta at once, at format level 6. Meta stores that as it does any dropped write (`meta/src/volume/syncs.rs`).
So a new leader knows of the loss, any host's `fsync`, `rename` or `link` of the file reports it, and any host's `fsync` clears it.

**Cost.** While any file of the volume has a loss or another host's unsynced writes, meta walks the renamed tree, and answers nobody else meanwhile. If such a writer is below, the rename waits until it is heard: 0.4 s, or 2 s if it is dead.

**Attempt.** At first the dropped stores were a set of their own, which only a directory's rename consulted, and only the host that had dropped them could clear.
Stored in the log, that set made every new leader fail a rename again once the host had died. Kept in memory, it was lost at a failover.

**Limit.** Unsynced stores die with their host, and no call reports that. A store to a writable page enters no file system, so a host that has only loaded from a writable mapping sends the same requests as one that has stored to it.
A local disk does the same. On ext4, a store, a rename of its directory, an `fsync` of the parent and a crash left the renamed directory with the old bytes, and no call had failed. Call `msync` before publishing a mapped file.

**Test.** `test_a_directorys_rename_reports_another_hosts_dropped_stores`, `test_another_hosts_sync_or_rename_reports_dropped_stores` and `test_a_directorys_rename_reports_a_loss_below_it_once` in `testing/regressions/test_silent_hosts.py`.
`test_a_store_sends_no_request_so_a_rename_cannot_report_a_dead_hosts_stores` in `testing/regressions/test_limits_of_lost_hosts.py` pins the limit.
