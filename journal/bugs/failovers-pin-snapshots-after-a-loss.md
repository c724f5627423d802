# After a chain is abandoned, each meta failover kept more snapshots

**Status:** fixed. **Kind:** other. **Area:** snapshots.

**How it showed.** A chain was abandoned, and every live file was written anew. A schedule with `--keep 1` then had 2, 3, 4 and 5 snapshots after three restarts of meta.

**Found by.** An outside test of the fixes to schedules, in one run.

**Cause.** [A schedule keeps the snapshots from before a loss](schedule-deletes-snapshots-while-chains-are-down.md), and a new leader dated the loss to its own start. A snapshot that is kept has lost chunks itself, so the loss never ended.

**Fix.** From level 8 the volume stores the date of its latest loss, with the abandoned chains that it covers (`meta/src/volume/lost_files.rs`). Only another abandoned chain, another missing chunk or a restore moves it.
Counting only live files would have let a schedule delete a removed file's last intact snapshot.

**Cost.** One record for each loss.

**Test.** `a_failover_keeps_no_more_snapshots_for_an_old_loss_and_a_new_loss_does` in `crates/meta/src/volume/tests/snapshots/schedules.rs`.
