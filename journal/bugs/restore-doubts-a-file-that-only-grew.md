# A restore puts a file in doubt that has only grown

**Status:** open. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** After a backup, a file was extended with `ftruncate`, and the new part was written. The restored file gave `EIO` until `catena accept`. Writes past the end that landed out of order did the same.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: a write below a chunk's present length counts as an overwrite (`types/src/in_place.rs`), and its offset is not recorded.

**Fix.** None has been built. Record the lowest overwritten offset, and compare it with the backup's size.

**Test.** `test_a_file_that_was_extended_and_then_filled_since_the_backup_is_restored` in `testing/regressions/test_recovery_commands.py` is expected to fail.
