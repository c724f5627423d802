# A punch zeroes another host's later write in a mapping

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** In the races, a mapping showed another host's write, then zeros as its own host's punch returned, and later the write again. The zeros stayed until the next drop.
A store to the same page would have written them back over that write.

**Cause.** When a punch has been answered, the kernel zeroes the range in the pages that it has by then (`truncate_pagecache_range` in `fuse_file_fallocate`). It waits for a page that is being read.
The lease could go back as soon as the chains had the hole. So a page fault that had waited for the punch could fetch a later write, which the kernel then zeroed.

**Fix.** The host keeps its ownership, and goes on serving page reads, until the kernel has finished the call. The mount knows that once it can take the kernel's inode lock, or a later call has got that lock.
A punch does not begin while the lease is about to go back. All this also holds for `FALLOC_FL_ZERO_RANGE`.

**Cost.** Other hosts wait for the end of the call. On a file with pages, each punch starts a thread and sends two more requests. If the mount cannot take the lock, as without root, it waits 0.1 s instead.

**What remains.** The wait ends after 1 s, or after 3 s while a page is being read, and at a handover. Otherwise a user could hold up other hosts for ever. The bug can still show if the caller gets no core for that long, or its page is on a chain that is down.

**Test.** None for what remains, which needs a stall in the microseconds between the answer and the zeroing. `test_a_punch_does_not_zero_another_hosts_later_write_in_a_mapping` in `testing/regressions/test_mapped_stores.py` shows the rest.
