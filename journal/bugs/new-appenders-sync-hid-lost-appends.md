# A new appender's `fsync` succeeded although earlier appends were lost

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host had a log to itself, appended, and died. Another host opened the log with `O_APPEND`. Its `fsync` succeeded, and the records were gone.
The same could happen to a descriptor that had been open all along, if the meta leader died too, and either the appender was silent during the failover or the format level was below 4.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A descriptor that appends ignored lost appends unless meta knew of an appender at the time of the loss. That spared a restarted job an error, but a sync must cover every write that has returned, or fail.

**Fix.** The exception is gone. Such a descriptor reports and clears a loss as any other does. Owners no longer tell appends from other writes.

**Cost.** The first `fsync` of a job that is restarted on such a log [gives `EIO`](healthy-host-hears-of-another-hosts-loss.md), unless `sync FILE` has reported the loss. Its own records are durable, and its next `fsync` succeeds.
Hosts that already had the log open still [hear of nothing](appenders-sync-hid-lost-appends.md), because nothing is lost.

**Test.** `an_appenders_sync_reports_appends_that_were_lost_before_its_open` in `crates/catena/tests/files/syncs.rs`, `an_appender_that_a_new_leader_does_not_know_of_is_told_of_lost_appends` in `crates/meta/src/volume/tests/syncs.rs`,
and `test_an_appender_is_told_once_of_appends_that_were_lost_before_its_open` in `testing/regressions/test_write_guarantees.py`.
