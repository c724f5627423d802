# Many readers of a long log could depose each meta leader in turn

**Status:** fixed. **Kind:** hang or crash. **Area:** metadata and backups.

**How it showed.** By measurement, before a release. Preparing the grants for 3,000 hosts that waited for one file took 3.8 s if the file had 10,000
runs, and 13 s if it had 30,000. A log that is appended to in bursts can have 10,000 after three days. Meta answers such calls without releasing its
lock, and the hosts would have asked the next leader together again.

**Found by.** A measurement; who made it is not recorded.

**Cause.** Two fixes met. Meta [compacts a large layout](log-outgrew-its-message.md) for each grant, which takes five times as long as copying it. And a
leader that has not had its lock for 4 s [stops renewing its term](stuck-manager-kept-its-term.md).

**Fix.** Meta keeps the last layout that it compacted until a layout changes. Each attempt at a waiting call counts as progress.

**Test.** `readers_that_wait_together_for_a_long_log_share_one_layout_and_count_as_progress` in `crates/meta/src/volume/tests/direct_appends.rs`.
