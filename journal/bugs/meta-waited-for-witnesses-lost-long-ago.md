# After a power cut, meta waited for servers and drives that were lost long before

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** A cluster had a failed drive, whose chains had been rebuilt. One server died in a power cut. Every call on the volume then waited
for `catena trust`, although only that server's chains had reason to.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A new meta process waits if [both witnesses of its last change](old-copy-of-etcd-was-served.md) may be missing. While any chain was unproven, it counted every server
that had not answered for all its drives. That includes a server with a failed drive, and a dead one that nobody has forgotten, and a large cluster always has two of those.

**Fix.** Meta counts only the servers with a drive that an unproven chain waits for.

**Test.** `test_meta_does_not_wait_after_a_power_cut_for_a_drive_that_failed_long_before` in `testing/regressions/test_old_stores.py`.
