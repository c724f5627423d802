# A restart of meta drops a healthy host's stores

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts stored to different pages of a file that was over 30 s old, and called `msync`, while meta was killed and started.
After 1, 40 and 48 restarts, an `msync` gave `EIO` and its store was lost. The log said that another host had taken the file.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** A host that has released its lease, and waits for its turn to write back, is known only to the old leader.
If the other host owned the file for its own write-back, the new leader took that for a later write, and said that the first host was overtaken.

**Fix.** A session that has not expired releases its lease only together with its request to write back, and only other such requests go ahead of that. So an owner has not overtaken it.
`reclaim_stores` in `meta/src/volume/stores.rs` keeps other hosts out until the request has come again. A successor that has yet to get a lease on the file is still told that it was overtaken.
Storing why each ownership was granted would have needed a new format.

**Cost.** None.

**Test.** `a_failover_leaves_a_mount_its_turn_behind_another_hosts_write_back` in `meta/src/volume/tests/stores.rs`, and `test_restarts_of_meta_drop_no_stores_of_hosts_that_share_a_file` in `testing/regressions/test_unsaved_writes.py`.
