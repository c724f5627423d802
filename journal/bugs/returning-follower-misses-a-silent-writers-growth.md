# A host that returns from a partition can miss the growth by a silent writer

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A reader's serving process was frozen while another host appended to the file and was then cut off. That process was replaced.
`sendfile` then gave the end of the file before the record, which its writer went on to sync.

**Found by.** Reading the cost of [an earlier fix](idle-follower-took-a-cut-off-hosts-writes.md), and then a test on a lab.

**Cause.** While a writer is silent, `resume` in `mount/src/adapter/sizes/following.rs` uses the published size, and asks again each second.

**Fix.** The size stays inflated until it has been fetched, so every read reaches the mount and finds out.
A host that appends to the file uses the published size, because meta lets no other host buffer writes beside an appender.

**Cost.** Meanwhile a descriptor's first `RWF_APPEND` [meets the inflated size](append-took-the-inflated-size.md).

**Test.** `test_a_restarted_mount_gives_no_false_end_of_file_while_the_files_writer_is_silent` in `testing/regressions/test_kernels_own_answers.py`.
