# A directory's rename skips the log of a writer that wakes meanwhile

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One host appended to a log and another wrote a shard, in one directory. Both stalled for 2.4 s, and a third host renamed the directory. The log's writer woke first.
The rename succeeded, that writer died, and the published log was empty. If only the shard's writer stalled, the log was saved. 0.4.0 failed the rename.

**Found by.** An outside test of the core.

**Cause.** `sync_member` in `meta/src/volume/losses_below.rs` skips the log of a silent writer, and the file leaves the call's list. `report_losses_below` is meant to fail the rename for it, but asks again whether the writer is silent.
If the call has waited in between, and the writer has been heard, the log is neither saved nor reported.

**Fix.** The call keeps the logs that it has skipped, and at each attempt syncs those whose writers are heard. The report is made in the same attempt.

**Cost.** None.

**Test.** `test_a_directorys_rename_saves_the_log_of_a_writer_that_wakes_meanwhile` in `testing/regressions/test_renames_beside_stalls.py`. It passes if the machine is so slow that the host saves the log by itself first.
