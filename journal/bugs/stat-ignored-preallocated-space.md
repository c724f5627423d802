# `stat` ignored preallocated space, so `rsync` left files a byte too long

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** `rsync --sparse --preallocate` succeeded, but the copy of each file of odd length had a zero byte added to its end. `du` also missed space that counted against the quota.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** `st_blocks` counted only chunks that had been written. `rsync` allocates one byte more than such a file needs, reads `st_blocks`, and truncates the file at the end only if that is more than it has written.

**Fix.** A file's attributes include its [preallocation](fallocate-reserves-nothing.md), and `st_blocks` counts that. A host gives up its names lease with the call, so its next `stat` asks meta. Meta recalls the leases under which other hosts cache the count.
Meta at first stored no more than 16,384 ranges in a volume, and further calls succeeded without one. It now stores each file's ranges with its inode, so any number of files may have them.
A call that would give one file more than 16,384 separate ranges fails with `ENOSPC`, as does one that adds a range to another in a volume whose records are at their limit.

Meta stores no preallocation [until the upgrade is finalised](../../docs/limits.md#during-an-upgrade), so until then there is none to count.

**Cost.** One more call to meta, at the first use of the file's attributes after `fallocate`. Like a write, a call that sets space aside waits for the hosts that cache or own the file. A preallocation counts as 32 bytes or more of the volume's records.

**Test.** `test_stat_counts_the_space_that_fallocate_has_set_aside`, `test_another_hosts_stat_counts_preallocated_space` and `test_rsync_copies_a_file_exactly_when_it_preallocates` in `testing/regressions/test_posix_gaps.py`.
`test_stat_counts_preallocated_space_in_a_volume_with_many_unwritten_ranges` in the same file, and
`a_preallocation_that_cannot_be_stored_is_refused_and_the_others_outlast_a_rewrite` in `crates/meta/src/volume/tests/quota.rs`, cover the limit.
