# A repeated move between volumes published a file with dropped writes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host died with unsynced writes to a file. `mv` of the Python package's file system failed to move the file to another volume, as a rename would. A second `mv` succeeded, and replaced the target.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Such a move is a copy, which began with an `fsync` of the source. Unlike a rename, that clears the file's error.

**Fix.** The move's sync leaves the error on the file.

**Test.** `test_a_move_between_volumes_fails_until_a_sync_has_reported_the_loss` in `testing/regressions/test_write_guarantees.py`.
