# A scheduled snapshot dropped a cut-off host's writes

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A cluster's only host was cut off for 24 s. Afterwards its `fsync` gave `EIO` and the file was empty, although no other host had asked for it.

**Found by.** An independent review of meta.

**Cause.** A scheduled snapshot took every write lease in its tree, as a snapshot that a user asks for does.

**Fix.** A scheduled snapshot fails, and is retried, while an expired session may have unsynced writes in the tree. It was [later extended](schedule-took-a-cut-off-hosts-synced-files.md) to writers that had synced everything.

**Cost.** One dead host could then [stop a schedule for an hour](dead-host-stops-a-schedule.md). The snapshot now leaves that host's files out instead.

**Test.** `test_a_schedule_leaves_a_cut_off_hosts_writes_alone` in `testing/regressions/test_write_guarantees.py`.
