# A scheduled snapshot drops a cut-off host's stores to a file that was once truncated

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host stored to a mapping, and was cut off for 14 s while a schedule ran. Nobody else used the file. The store was dropped, and `msync` gave `EIO`.

**Found by.** Tests of the metadata service, on a lab.

**Cause.** A snapshot trims the last chunk of a truncated file. That took the expired host's cached lease, which is its proof that nobody has written since.

**Fix.** A trim changes no byte of the file, so it leaves an expired session that lease (`quiesce_to_repair` in `meta/src/volume/writing.rs`). The same holds for the trims that free room, and for `catena snapshot create`.
Postponing the snapshot was tried first. Meta does not know whether the holder of a cached lease has the file open for writing, so any dead reader would have stopped the schedule for an hour.

**Cost.** None.

**Test.** `test_a_schedule_leaves_a_cut_off_host_its_stores_to_a_file_that_was_truncated` in `testing/regressions/test_unsaved_writes.py`.
