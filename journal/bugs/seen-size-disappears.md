# A size that another host had seen disappeared

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** One host's `stat` showed the size of another's buffered writes. The writer's mount crashed, and the size fell to 0. An `RWF_APPEND` at the size that had been seen then left zeros in a log.

**Found by.** An independent review of the previous release's known issues, and the outside check of the promises.

**Cause.** The owner told meta its size without making it durable.

**Fix.** If the file has grown, its owner commits before it answers, and keeps its lease. Meta then reports the committed size.

**Cost.** Another host's `stat` of a growing file, and so its `ls -l`, waits for the owner's buffered writes to reach their chains, even during an outage. The owner's writes wait meanwhile.

**Test.** `test_a_size_that_another_host_has_seen_outlives_the_writer` and `test_a_flagged_append_leaves_no_hole_where_another_hosts_record_was_dropped` in `testing/regressions/test_write_guarantees.py`.
