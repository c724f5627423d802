# A size that another host has seen disappears

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A `stat` showed the size of another host's unsynced write. That host died, and the size fell to 0. A hidden caller's next
`RWF_APPEND` then went to the size that it had seen, and left a hole in a log.

**Cause.** Meta asks the owner for its size, and nothing is made durable.

**Fix.** Not yet attempted. Let the owner make its writes durable before it answers.

**Test.** `test_a_size_that_another_host_has_seen_outlives_the_writer` and
`test_a_hidden_append_leaves_no_hole_where_another_hosts_record_was_dropped` in `testing/regressions/test_write_guarantees.py`.
