# While dead chains await the operator, a schedule deletes the snapshots that could restore their files

**Status:** fixed. **Kind:** lost data. **Area:** snapshots.

**How it showed.** 150 files were rewritten after a scheduled snapshot, and three of seven servers were then destroyed. The operator ran `catena abandon` 50 s later. By then the schedule had deleted the one snapshot with the earlier versions. In two runs, 13 and 9 files gave `EIO` in the tree and in every snapshot.

**Found by.** An outside test of the recovery commands.

**Cause.** A schedule [keeps its oldest snapshots](schedule-deleted-a-files-last-good-snapshot.md) only once a file is in doubt or lost (`meta/src/volume/snapshots/omissions.rs`). That is after `trust` or `abandon`, which can come hours after the loss.
By reading, that rule has two more gaps. While an earlier loss stands anywhere in the volume, the snapshots from just before a second loss are still deleted. And a kept snapshot that contains a lost chunk keeps the rule in force until someone deletes it.

An outside test then showed a third. The rule kept the oldest `--keep` snapshots, so one that had stayed for another reason pushed out the newest from before the loss.

**Fix.** Before a schedule deletes, the leader asks the manager which chains serve nothing (`meta/src/volume/snapshots/outages.rs`). The chain table cannot say, because a chain keeps its members while all are dead.
Each outage and each loss has a date, and the snapshots from before the latest one stay for as long as it lasts. An outage ends only once the leader has heard of the `abandon` or the rollback that ended it. A manager that does not answer counts as an outage.

**Cost.** One request for the status, at most every 2 s for each volume, and only when a schedule runs. While a loss stands, each further loss and each meta failover can add `--keep` snapshots, because only a doubt's date is stored.
A snapshot that contains a lost chunk still counts as a loss until someone deletes it. The status reports it for as long.

**Test.** `test_a_schedule_keeps_its_snapshots_while_the_files_new_versions_are_on_dead_chains` in `testing/regressions/test_snapshots_beside_losses.py`, `a_schedule_keeps_the_snapshots_from_before_an_outage_until_it_ends` and `a_schedule_keeps_the_snapshots_from_before_a_second_loss`.
