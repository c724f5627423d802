# Meta believes a chain in doubt that says it has no such chunk

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A chain resumed from an older copy that lacked a file's chunk. An append to the file, which had once been in a snapshot, failed; when the newer drives returned, its synced bytes gave `EIO` for good.
A small file whose host had died just after a `close` read as empty. A file that was truncated and extended had its truncated bytes again after the merge.

**Found by.** Tests of drive faults and of `catena trust`, on a lab.

**Cause.** Meta's jobs take an absent chunk for a fact (`meta/src/worker.rs`). The copy of a frozen chunk takes it for lost, and `meta/src/volume/jobs.rs` then binds a chunk that does not exist and discards the real one.
A proposal counts as never stored, and a trim as done.

**Fix.** The chunk client judges an absent chunk as an empty one from before every rollback (`chunk-client/src/doubts.rs`). So a read or a trim of it fails as in doubt, and no job sees "absent".
The job then leaves the chunk bound, and the file's next writer has it fenced and trimmed again. Nor does a frozen chunk in doubt count as trimmed because the older copy is short.

**Cost.** A file whose last chunk is in doubt and awaits a trim or a copy cannot grow until that chunk is replaced, accepted or merged.
A dead host's proposed chunk is published even if it never landed, so that file gives `EIO` where it would have been empty.

**Test.** `test_a_failed_append_does_not_destroy_a_frozen_chunk_whose_drives_return`, `test_a_dead_hosts_closed_small_file_is_not_emptied_by_an_older_copy` and `test_bytes_that_were_truncated_during_a_doubt_do_not_return_with_the_merge` in `testing/regressions/test_changes_in_doubt.py`.
