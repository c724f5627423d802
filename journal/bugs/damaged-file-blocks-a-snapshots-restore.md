# One damaged file blocked the restore of a whole snapshot

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** Some of a snapshot's files had lost their chunks. `catena snapshot restore` stopped with `EIO` every time, brought no file back, and named none.

**Found by.** An outside test of the recovery commands, on a lab.

**Cause.** The command renames a staged tree into place, and meta refuses the rename of a file that lacks bytes, or of a directory above it.

**Fix.** The command syncs each staged file, leaves out those for which that fails, names them, and exits with 6 (`catena/src/snapshot/restore.rs`).

**Cost.** Each restored file is opened and synced once. The intact part of a damaged file must be copied out of the snapshot by hand.

**Test.** `test_a_damaged_file_neither_stops_a_snapshots_restore_nor_replaces_a_good_one` in `testing/regressions/test_lasting_losses.py`.
