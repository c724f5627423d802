# After a chain is abandoned, each meta failover keeps more snapshots

**Status:** open. **Kind:** other. **Area:** snapshots.

**How it showed.** A chain was abandoned, and every live file was written anew. A schedule with `--keep 1` then had 2, 3, 4 and 5 snapshots after three restarts of meta.

**Found by.** An outside test of the fixes to schedules, in one run.

**Cause.** [A schedule keeps the snapshots from before a loss](schedule-deletes-snapshots-while-chains-are-down.md), and a new leader dates the loss to its own start. A snapshot that is kept has lost chunks itself, so the loss never ends.

**Fix.** None has been built. Store the loss's date, or count only live files. Until then, delete the damaged snapshots by hand.

**Test.** None. It takes two minutes of a schedule's intervals.
