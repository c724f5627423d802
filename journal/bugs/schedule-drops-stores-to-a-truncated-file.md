# A scheduled snapshot drops a cut-off host's stores to a file that was once truncated

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host stored to a mapping, and was cut off for 14 s while a schedule ran. Nobody else used the file. The store was dropped, and `msync` gave `EIO`.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** By reading: the schedule looks only for expired writers (`meta/src/volume/snapshots/barrier.rs`). It then trims the truncated file, which takes the expired host's lease.

**Fix.** None has been built. Count expired holders that may have stores in `has_member_with_expired_writer`.

**Test.** `test_a_schedule_leaves_a_cut_off_host_its_stores_to_a_file_that_was_truncated` in `testing/regressions/test_unsaved_writes.py` is expected to fail.
