# While dead chains await the operator, a schedule deletes the snapshots that could restore their files

**Status:** open. **Kind:** lost data. **Area:** snapshots.

**How it showed.** 150 files were rewritten after a scheduled snapshot, and three of seven servers were then destroyed. The operator ran `catena abandon` 50 s later. By then the schedule had deleted the one snapshot with the earlier versions. In two runs, 13 and 9 files gave `EIO` in the tree and in every snapshot.

**Found by.** An outside test of the recovery commands.

**Cause.** A schedule [keeps its oldest snapshots](schedule-deleted-a-files-last-good-snapshot.md) only once a file is in doubt or lost (`meta/src/volume/snapshots/omissions.rs`). That is after `trust` or `abandon`, which can come hours after the loss.
By reading, that rule has two more gaps. While an earlier loss stands anywhere in the volume, the snapshots from just before a second loss are still deleted. And a kept snapshot that contains a lost chunk keeps the rule in force until someone deletes it.

**Fix.** None has been built. Keep them also while any chain is unavailable or unproven, and date each loss.

**Test.** `test_a_schedule_keeps_its_snapshots_while_the_files_new_versions_are_on_dead_chains` in `testing/regressions/test_snapshots_beside_losses.py` is expected to fail.
