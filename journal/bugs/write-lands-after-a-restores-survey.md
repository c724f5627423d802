# A write lands after a restore has surveyed the chunks

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A host with a buffered overwrite was frozen, and thawed while `catena restore volume` was writing the store. Its `fsync` gave `EIO`, but the restored file had its bytes, and was neither listed nor in doubt.
The window grows with the volume.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** By reading: `meta/src/restore/mod.rs` surveys the chunks before it fences the volume's old era.

**Fix.** None has been built. Record the volume's new era, wait until the drives have it, and then survey.

**Test.** `test_a_host_that_thaws_during_a_restore_changes_no_file_unseen` in `testing/regressions/test_restores_beside_writers.py` is expected to fail, though not in every run.
