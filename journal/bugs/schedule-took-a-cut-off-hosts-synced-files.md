# A scheduled snapshot failed a cut-off host's descriptors, and dropped its stores

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host had a log open, with all its writes synced, and was cut off for 14 s while a schedule ran. No other host used the file. Every later call on the descriptor gave `EIO`.
Stores that it had made to a mapping were dropped, and `msync` gave `EIO`. The previous release does the same.

**Found by.** An outside tester of the metadata service.

**Cause.** [An earlier fix](schedule-drops-a-cut-off-hosts-writes.md) spared only writers that had told meta of unsynced writes. Meta does not hear of stores, and a host that loses a write lease fails its descriptors even if it had buffered nothing.

**Fix.** A scheduled snapshot fails, and is retried, while an expired session has any write lease in the tree.

**Cost.** One dead host could then [stop a schedule for an hour](dead-host-stops-a-schedule.md). The snapshot now leaves that host's files out instead.

**Test.** `test_a_schedule_leaves_a_cut_off_host_its_descriptors_and_stores` in `testing/regressions/test_write_guarantees.py`.
