# `syncfs` failed for good once a damaged file had been deleted

**Status:** fixed. **Kind:** needless error. **Area:** writes, locks and syncs.

**How it showed.** A host lost a write to a file, and then rejoined meta. Another host deleted the file. Every `syncfs` on the first host gave `EIO` from then on.

**Found by.** An outside tester's random check of the reports after faults.

**Cause.** The error counts until the host hears that the file has gone. Only a holder hears that, and a rejoin gives up the hold on a closed file.

**Fix.** Before `syncfs` reports the error of a file that it has no hold on, it asks meta for the file.

**Test.** `test_syncfs_works_once_another_host_has_deleted_the_file_that_lost_writes` in `testing/regressions/test_short_saves.py`.
