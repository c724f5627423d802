# `stat` ignored preallocated space, so `rsync` left files a byte too long

**Status:** partly fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** `rsync --sparse --preallocate` succeeded, but the copy of each file of odd length had a zero byte added to its end. `du` also missed space that counted against the quota.

**Cause.** `st_blocks` counted only chunks that had been written. `rsync` allocates one byte more than such a file needs, reads `st_blocks`, and truncates the file at the end only if that is more than it has written.

**Fix.** A file's attributes include its [preallocation](fallocate-reserves-nothing.md), and `st_blocks` counts that. A host gives up its names lease with the call, so its next `stat` asks meta.

**What remains.** Where meta stores no preallocation, there is none to count: until the upgrade is finalised, and beyond 16,384 unwritten ranges in a volume. `rsync` then still leaves the extra byte.
If `fallocate` changes neither the size nor a byte, other hosts keep the old count for as long as they cache the attributes. Recalling those would make the call wait for dead hosts.

**Cost.** One more call to meta, at the first use of the file's attributes after `fallocate`.

**Test.** `test_stat_counts_the_space_that_fallocate_has_set_aside` and `test_rsync_copies_a_file_exactly_when_it_preallocates` in `testing/regressions/test_posix_gaps.py`.
`test_stat_counts_preallocated_space_in_a_volume_with_many_unwritten_ranges`, in the same file, is expected to fail.
