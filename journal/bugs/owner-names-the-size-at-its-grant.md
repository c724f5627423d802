# A writer tells the chain an outdated size, which hides a lost append or a filled gap

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A job kept its log open while the chain lost a synced record. After `catena accept` its next append succeeded, and the lost record read as zeros.
And a file was sized with `ftruncate`, or by another host's write, and a gap in it was filled after a backup. The restored file had those later bytes, and was not listed.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** Each write names the file's size, from which the chain knows how long the chunk must be and whether the write is a change in place (`types/src/in_place.rs`).
That size is the one at the lease's grant (`client/src/chunk_io/stored.rs`), however the file has grown since.

**Fix.** An owner names the size of its last commit. A shared write that lies within the file, but past the size at its grant, names its own end.

**Cost.** In a file without gaps such a shared write first reads one byte, to check that the chunk has not lost its end.

**Test.** `test_an_open_logs_lost_records_do_not_become_zeros_once_it_is_accepted` in `testing/regressions/test_missed_doubts.py`,
and `test_a_restore_finds_an_owners_write_into_a_gap_that_it_had_made` and `test_a_restore_finds_a_shared_write_into_a_gap_that_another_host_had_made` in `testing/regressions/test_restores_beside_writers.py`.
