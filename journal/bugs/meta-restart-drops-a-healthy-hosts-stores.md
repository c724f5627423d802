# A restart of meta drops a healthy host's stores

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts stored to different pages of a file that was over 30 s old, and called `msync`, while meta was killed and started.
After 1, 40 and 48 restarts, an `msync` gave `EIO` and its store was lost. The log said that another host had taken the file.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** By reading: a host that has released its lease, and waits for its turn to write back, is known only to the old leader.
If the other host owns the file for its own write-back, `keep_writers_out` in `meta/src/volume/stores.rs` declines, and the join says that the first was overtaken.

**Fix.** None has been built. Record that an ownership is only for write-backs. Such an owner overtakes nobody.

**Test.** `test_restarts_of_meta_drop_no_stores_of_hosts_that_share_a_file` in `testing/regressions/test_unsaved_writes.py` is expected to fail, though not in every run.
