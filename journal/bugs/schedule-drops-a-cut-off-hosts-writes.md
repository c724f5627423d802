# A scheduled snapshot drops a cut-off host's unsynced writes

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** The cluster's only host was cut off for 24 s. Its `fsync` then gave `EIO` and the file was empty, although no other host had asked
for the file.

**Cause.** A snapshot recalls the leases of all its files, and meta revokes an expired session's lease at once.

**Fix.** Not yet attempted. Let a scheduled snapshot be tried again later while one of its files has an expired writer.

**Test.** `test_a_schedule_leaves_a_cut_off_hosts_writes_alone` in `testing/regressions/test_write_guarantees.py`.
