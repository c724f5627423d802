# A passing fault stopped a log for good

**Status:** fixed. **Kind:** needless error. **Area:** writes, locks and syncs.

**How it showed.** A job's mount paused for 13 s while another host ran `ls -l`. Every later write to the job's stdout gave `EIO`, and a job cannot open its stdout again.
After a host had died, the requeued job could not rename the old log, and nothing said that `sync FILE` was the cure.

**Found by.** Running training jobs with watchers and requeues.

**Cause.** A log had the rules of a checkpoint, for which any lost write must stop both the writer and the rename.

**Fix.** The client and meta record whether all that was lost were appends. If so, [the log carries on](../../docs/semantics.md#a-log-loses-appends). The client counts the other, *lasting* errors separately, and saves both counts for a successor.
Meta keeps the fact in a field that the previous release stores and ignores, so after a rollback the old rules apply.

Two simpler rules were rejected. Never failing an append would skip records silently. Counting any failed request as the report would let the kernel hide it, because it turns the error of a long append's later step into a short count.

**Test.** `testing/regressions/test_logs_outlive_faults.py`.
