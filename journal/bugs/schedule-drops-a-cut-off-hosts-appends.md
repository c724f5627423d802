# A scheduled snapshot dropped a cut-off host's pending appends

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A review found it, and a test of meta showed it. A host was cut off after a large append to a shared file had returned. No other host used the file, but a scheduled snapshot dropped the record.

**Found by.** A review; whose is not recorded.

**Cause.** [The schedule's check](schedule-drops-a-cut-off-hosts-writes.md) looked only at write leases, and a pending append needs none.

**Fix.** The snapshot also fails, and is retried, while an expired session may have pending appends that have returned. This needs format level 4.

**Test.** `a_schedule_leaves_a_cut_off_hosts_pending_appends_alone` in `crates/meta/src/volume/tests/snapshots/schedules.rs`.
