# Read-ahead blocks a drop of pages, and so every page fault

**Status:** fixed. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** A program called `madvise(MADV_WILLNEED)` for a few thousand records of a mapping while another host wrote the file. Its page
faults never returned, and its pages stayed stale. This came with [the lease for pages](../leased-pages.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Page reads wait for a drop, and they filled the kernel's queue of background requests. The kernel then locked a page whose read it could not
send, and the drop waited for that page.

**Fix.** Once 128 page reads wait for a lease or for their turn, those that are sure to be read-ahead fail. The kernel reads such a page again when it is needed. And no page
read waits for a drop for longer than 60 s after the lease has gone back. A drop that a new read has stopped goes on from where it was. It used to start
again, and so never ended beside a thread that asked for read-ahead without pause.

A hidden caller's read of one page may be a page fault's own, which must not fail. So a mount in a PID namespace of its own, whose callers can all
have the number 0, does not ask for `FUSE_ASYNC_READ`. Each thread then waits for its own read-ahead, which takes no place in the queue.
That is agreed when the file system is mounted, so `catena remount` does not change it for a mount that an earlier release made.

**Cost.** Pages whose read-ahead failed are read one at a time, unless they are dropped first. On a mount in a PID namespace of its own, read-ahead no longer overlaps
with the program's work, and `MADV_WILLNEED` waits for its pages. A first pass over 256 MiB ran at 449, 383 and 356 MiB/s,
against 431, 402 and 463 (a test build against a release build, on a busy machine).

**Test.** `test_read_ahead_does_not_block_a_drop_of_pages` and `test_endless_read_ahead_does_not_hold_up_another_hosts_writes` in
`testing/regressions/test_stale_kernel_state.py`.
