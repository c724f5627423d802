# A dead appender made a log's writers wait for the drives for an hour

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host died with a log open to append. Until its session ended an hour later, every other host's write to the log [waited until it was durable](appenders-sync-hid-lost-appends.md), even that of a restarted job
that had the log to itself. This was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** An expired session still counted as an appender. Otherwise it could have come back, and synced without being told of appends that were lost meanwhile.

**Fix.** It [is now told](new-appenders-sync-hid-lost-appends.md), so the expiry ends that right. A session that returns claims it again.

**Test.** `an_appender_that_has_expired_holds_up_no_append` in `crates/meta/src/volume/tests/syncs.rs`.
