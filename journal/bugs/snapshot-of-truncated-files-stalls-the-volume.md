# A snapshot of many truncated files held up the whole volume's appends

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** During a snapshot of a tree with 40,000 files that had been truncated, synced appends to a log outside the tree took 7.8 s instead of 20 ms.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Such a file has a dirty tail, which must be trimmed before the snapshot. Meta started all those jobs at once, and the volume's other jobs queued behind them.

**Fix.** A snapshot repairs 256 files at a time. It still recalls all writers at once. The same appends then took at most 0.5 s, on a busier machine.

**Cost.** The snapshot itself may take longer, which a busy machine did not let us measure. As before, a snapshot with tens of thousands of such files can reach its limit of 30 s. The trims that it has made count for the next attempt.

**Test.** `a_snapshot_trims_all_truncated_files_but_not_all_at_once` in `crates/meta/src/volume/tests/snapshots/mod.rs`.
