# A file's owner counted too few blocks after `fallocate`

**Status:** fixed. **Kind:** wrong answer. **Area:** other.

**How it showed.** A program wrote four bytes, and then allocated 2 MiB. Its `fstat` counted one block, and other hosts counted 2 MiB.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A file's last chunk counts up to the size. A host that owns the file keeps that count itself, and updated it for writes, but not when `fallocate` or `ftruncate` made the file longer.
No [preallocation](stat-ignored-preallocated-space.md) made up for it, since the growth had used that up.

**Fix.** The owner updates the count for those calls too.

**Test.** `test_stat_counts_what_fallocate_adds_to_a_written_chunk` in `testing/regressions/test_posix_gaps.py`.
