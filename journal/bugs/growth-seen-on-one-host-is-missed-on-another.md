# A record that one host has read can still be past the end of the file on another

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One host appended to a log that two others had open. The second host read the record with `pread`, before the append had returned.
Only then did the third ask for it, and `sendfile`, `io_submit` and `copy_file_range` reported the end of the file in 13 of 300 tries, with no fault. `pread` never did, and nor did any call once the append had returned.
A frozen serving process on the third host makes it last for seconds. Release 0.2.0 has the bug too.

**Found by.** A check of recorded calls, on a lab.

**Cause.** The kernel ends those calls at its remembered size without asking the mount. A new size is published before its followers have raised theirs, and only the writer waits for them.
A read [raises the size on its own host](../shown-sizes.md), but on no other. A `stat` on the writer's host shows the size early in the same way.

**Fix.** None has been built. A read or a `stat` that shows a new size could wait until every follower has it, as the writer does.

**Test.** `test_a_record_that_one_host_has_read_is_inside_the_file_on_another` in `testing/regressions/test_reads_across_hosts.py` is expected to fail.
