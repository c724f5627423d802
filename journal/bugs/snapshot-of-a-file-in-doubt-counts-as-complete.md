# A snapshot in which a file gives `EIO` counts as complete

**Status:** fixed. **Kind:** wrong answer. **Area:** snapshots.

**How it showed.** A file was in doubt after `catena trust --accept-data-loss`, and gave `EIO` in every later snapshot. `catena snapshot create` exited with 0, and neither the list nor the schedule warned.

**Found by.** An outside test of the recovery commands.

**Cause.** By reading: `take_members` (`meta/src/volume/snapshots/barrier.rs`) counts only files that are left out or have dropped writes as omissions.

**Fix.** While the volume has damage, the walk that finds a snapshot's members notes those that may be in doubt or lack bytes. The leader inspects them as for a sync, and the bad ones count as omissions.
If the inspection takes over 5 s, or there are over 10,000 such files, they all count, so that a chain which is down does not prevent the snapshot.

**Cost.** Nothing in a volume without damage. Otherwise the tree's writers also wait for the inspection. A snapshot stays marked after its files have been accepted or merged.

**Test.** `test_a_snapshot_in_which_a_file_is_in_doubt_does_not_pass_for_complete` in `testing/regressions/test_snapshots_beside_losses.py`.
