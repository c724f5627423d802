# An old meta leader deleted the chunks of restored files

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A leader froze while it collected garbage, and the volume was restored into a new store. When the leader thawed, 23 of 280 files that had been read intact were lost.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** Deletions carried the highest possible epoch, to pass any fence. So they also passed the drives' check of the era, although a restore can make garbage live again.

**Fix.** A deletion carries the last epoch of its leader's era. It passes that era's fences, and the drives refuse it once they know of the restore.

**Cost.** None.

**Test.** `test_a_leader_that_slept_through_a_restore_deletes_no_restored_file` in `testing/regressions/test_outdated_metas.py`.
