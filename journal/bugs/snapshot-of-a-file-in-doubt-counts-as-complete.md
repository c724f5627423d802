# A snapshot in which a file gives `EIO` counts as complete

**Status:** open. **Kind:** wrong answer. **Area:** snapshots.

**How it showed.** A file was in doubt after `catena trust --accept-data-loss`, and gave `EIO` in every later snapshot. `catena snapshot create` exited with 0, and neither the list nor the schedule warned.

**Found by.** An outside test of the recovery commands.

**Cause.** By reading: `take_members` (`meta/src/volume/snapshots/barrier.rs`) counts only files that are left out or have dropped writes as omissions.

**Fix.** None has been built. Count a file that is in doubt, or lacks bytes, as one too.

**Test.** `test_a_snapshot_in_which_a_file_is_in_doubt_does_not_pass_for_complete` in `testing/regressions/test_snapshots_beside_losses.py` is expected to fail.
