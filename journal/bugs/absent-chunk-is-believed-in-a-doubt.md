# Meta believes a chain in doubt that says it has no such chunk

**Status:** open. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A chain resumed from an older copy that lacked a file's chunk. An append to the file, which had once been in a snapshot, failed; when the newer drives returned, its synced bytes gave `EIO` for good.
A small file whose host had died just after a `close` read as empty. A file that was truncated and extended had its truncated bytes again after the merge.

**Found by.** Tests of drive faults and of `catena trust`, on a lab.

**Cause.** By reading: meta's jobs take an absent chunk for a fact (`meta/src/worker.rs`). The copy of a frozen chunk takes it for lost, and `meta/src/volume/jobs.rs` then binds a chunk that does not exist and discards the real one.
A proposal counts as never stored, and a trim as done.

**Fix.** None has been built. While a doubt concerns the chunk, treat its absence as unknown, and fail or keep the job.

**Test.** `test_a_failed_append_does_not_destroy_a_frozen_chunk_whose_drives_return`, `test_a_dead_hosts_closed_small_file_is_not_emptied_by_an_older_copy` and `test_bytes_that_were_truncated_during_a_doubt_do_not_return_with_the_merge` in `testing/regressions/test_changes_in_doubt.py` are expected to fail.
