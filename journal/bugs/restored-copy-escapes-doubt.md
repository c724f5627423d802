# A copy that `snapshot restore` made is never in doubt once its original has gone

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A file was overwritten, put in a snapshot and restored elsewhere. The snapshots were deleted, and the original was removed, or emptied and rewritten.
After its chain had resumed from an older copy, the restored file gave the bytes from before the overwrite, and `fsck` did not name it.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** No milestone says when the chunk was written. At a removal, `meta/src/volume/garbage.rs` drops `frozen_below` first, so the chunk counts as never written (`meta/src/tree/write_history.rs`).
An emptied file keeps no `frozen_below`, and its new pattern, append-only, is applied to the old chunk.

**Fix.** A file saves a milestone before its next write or its removal whenever a restored file names its chunks, whether or not a snapshot is left.
If the previous release has removed the file and left only older milestones, its later chunks count as just written.

**Cost.** One milestone for each such file.

**Test.** `test_a_restored_copy_is_in_doubt_although_its_original_has_gone` in `testing/regressions/test_missed_doubts.py`.
