# 0.2.0's meta deleted a moved chunk that a backup named

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** During an upgrade, a new mount [moved a chunk off a full chain](uneven-drives-drop-an-accepted-write.md). After a restore of an earlier backup, the file was listed as damaged and gave `EIO`. No release had this bug.

**Found by.** A review of that fix, on a lab.

**Cause.** 0.2.0's meta takes the original for a hedged copy that no file ever named, and deletes it at once.

**Fix.** A chunk moves within its epoch only from format level 6, at which every meta server keeps the original.

**Cost.** Until an upgrade is finalised, the rest of such a chunk is dropped if its chain is full, as in 0.2.0.

**Test.** `test_the_previous_releases_backup_outlasts_a_write_to_a_full_chain` in `testing/regressions/test_full_chains.py`.
