# A checkpoint to one file hung on every host when the cluster filled up

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Several hosts wrote slices of one file, and the cluster ran out of space. Their writes never returned, even after space had been freed, and no other host could read the file.

**Found by.** An independent review of the write path.

**Cause.** Neighbouring slices share a chunk, so each host had a call waiting at meta for the other's range lease. Each had failed to send that range, and could end the lease only by abandoning its shared lease, which it put off until its own waiting call had ended. Nobody had told meta of the failure.

**Fix.** A client that has a failed write and calls in progress reports the failure first, with a release that taints the file and gives nothing up. Meta then refuses the waiting calls. The report is repeated twice a second while calls remain, because a failover can lose it. No message has changed.

**Test.** `hosts_that_wait_for_each_others_slices_get_an_error_from_a_full_cluster` in `crates/catena/tests/files/progress.rs`.
`testing/regressions/test_shared_files_under_faults.py` plays the same fault at random, on mounts.
