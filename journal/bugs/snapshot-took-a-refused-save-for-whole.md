# A snapshot took a save that the quota had cut short for complete

**Status:** fixed. **Kind:** lost data. **Area:** snapshots.

**How it showed.** A checkpoint was rewritten, and got `EDQUOT` at 5 MiB of 8. Every later snapshot counted as complete, so the schedule deleted the one with the whole file. And a file whose stores had met the quota gave `EIO` in the tree, but zeros in a snapshot.

**Found by.** An outside test of the operator's tools.

**Cause.** A snapshot asked only which files have dropped writes, and its views were never unreadable.

**Fix.** A file that lacks a refused last write counts as incomplete. One that is unreadable is left out, so it gives `EIO` in the snapshot too, and `catena snapshot restore` skips it.

**Cost.** A later `sync FILE` makes the live file readable again, but not the one in those snapshots.

**Test.** `test_a_snapshot_does_not_take_a_refused_save_for_whole` in `testing/regressions/test_short_saves.py`.
