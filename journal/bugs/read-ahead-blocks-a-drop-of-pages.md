# Read-ahead blocks a drop of pages, and so every page fault

**Status:** partly fixed. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** A program called `madvise(MADV_WILLNEED)` for a few thousand records of a mapping while another host wrote the file. Its page
faults never returned, and its pages stayed stale. This came with [the lease for pages](../leased-pages.md), and was never released.

**Cause.** Page reads wait for a drop, and they filled the kernel's queue of background requests. The kernel then locked a page whose read it could not
send, and the drop waited for that page.

**Fix.** Once 128 page reads wait for a lease or for their turn, those that are sure to be read-ahead fail. The kernel reads such a page again when it is needed. And no page
read waits for a drop for longer than 60 s after the lease has gone back. A drop that a new read has stopped goes on from where it was. It used to start
again, and so never ended beside a thread that asked for read-ahead without pause.

**What remains.** A hidden caller's read of one page, or of an aligned power of two of pages, may be a page fault's own, which must not fail. If 1,536 of
those wait, the other host's write takes 60 s, the mapping is stale for up to 60 s more, and the mount's page faults wait for both. The number is 256 on a
mount whose supervisor is of the last release.

**Cost.** Pages whose read-ahead failed are read one at a time, unless they are dropped first.

**Test.** `test_read_ahead_does_not_block_a_drop_of_pages` in `testing/regressions/test_stale_kernel_state.py`. Its case of single pages and a hidden
caller is expected to fail. `test_endless_read_ahead_does_not_hold_up_another_hosts_writes` is in the same file.
