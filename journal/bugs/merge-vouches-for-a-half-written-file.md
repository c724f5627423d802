# A half-written file passes for whole if drives return after a restore

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** A checkpoint was half written at the backup, and was finished while one server was down. The other two went down, and the operator trusted the older copies and restored the volume. The restore listed the file, which was in doubt.
When the two servers returned, the doubt ended. The file had only its first half, and `fsync` succeeded. With every drive up at the restore, that gives `EIO`.
A file that had been deleted in the same interval was not listed. After the merge, reading it gave `EIO`, but its `fsync` succeeded.

**Found by.** An outside test of [the survey after a merge](merge-after-a-restore-changes-restored-files.md). Both cases are older than that survey.

**Cause.** The restore finds unfinished files and missing chunks by what the serving copies hold (`Survey::search` in `meta/src/restore/survey.rs`). The survey after a merge (`survey` in `meta/src/rollbacks.rs`) looks only for overwrites and cuts.

**Fix.** None has been tried. The restore could record dropped writes for every save that was open at the backup, whenever a chain has copies away. The later survey could record the restored chunks that it does not see as missing.
Until then, bring back every drive before a restore, or repeat the restore after the merge.

**Test.** `test_a_half_written_file_does_not_pass_for_whole_when_drives_return_after_a_restore` in `testing/regressions/test_merges_after_restores.py` is expected to fail.
