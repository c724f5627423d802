# A directory's rename does not report a log's second loss

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A job appended to a log, and its host died. The rename of its directory gave `EIO`. The job was requeued there, appended, and lost its host again.
The next rename succeeded, although the second job's appends were lost too. Without the first rename, it gave `EIO`. 0.4.0 has the bug too.

**Found by.** An outside test of the core.

**Cause.** Meta remembers a report by the file and the directory alone (`meta/src/volume/losses_below.rs`). It forgets it only once the file has no dropped writes, so one report stands for every loss until a sync.

**Fix.** A report now names the silent ownership that it covers, if any. Another silent writer, or the loss of any other writer's appends, is reported again. Forgetting the reports whenever a writer may buffer again was rejected: a job that logs between its attempts could never rename the directory.

**Cost.** None.

**Test.** `test_a_directorys_rename_reports_the_lost_tail_of_a_requeued_job_too` in `testing/regressions/test_renames_beside_stalls.py`. It passes if the machine is so slow that a host saves the log by itself first.
