# A write lands after a restore has surveyed the chunks

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A host with a buffered overwrite was frozen, and thawed while `catena restore volume` was writing the store. Its `fsync` gave `EIO`, but the restored file had its bytes, and was neither listed nor in doubt.
The window grows with the volume.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** `meta/src/restore/mod.rs` surveys the chunks before it fences the volume's old era.

**Fix.** The restore records the volume's new era, waits for a storage lease, and only then surveys. Before that it checks that every chain answers and that it can lead the store, so that a refusal still changes nothing.

**Cost.** A restore that is interrupted during its survey must be repeated, because the volume's old store is refused from the fence on.

**Test.** `test_a_host_that_thaws_during_a_restore_changes_no_file_unseen` in `testing/regressions/test_restores_beside_writers.py`.
