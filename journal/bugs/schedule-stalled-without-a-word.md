# A schedule stalled and showed no failure

**Status:** partly fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** All hosts died, and meta restarted. For minutes the volume's schedules took no snapshot, and neither `catena snapshot schedule` nor the log said why.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A new leader must hear from each host, or let its session expire, before it changes what that host may have cached. A leader that hears from no host at all
expires none for five minutes, because the fault may be its own. The schedule's call waited for that, and only a call that had ended could count as failed.

**Fix.** A schedule whose call has waited for 30 s counts as failing, with the reason, until its run ends.

**What remains.** If there are several hosts and all die at once, the schedule still takes no snapshot while it waits. That wait is intended, and [documented](../../docs/snapshots.md#schedules): meta cannot tell dead hosts from a fault in its own network, and expiring live ones would drop their unsynced writes.
The schedule goes on by itself after five minutes, or sooner once any host is heard.

**Test.** `a_schedule_that_waits_for_silent_hosts_says_so_until_it_goes_on` in `crates/meta/src/volume/tests/snapshots/schedules.rs`.
`test_a_schedule_goes_on_after_all_hosts_have_died` in `testing/regressions/test_snapshot_limits.py` is expected to fail.
