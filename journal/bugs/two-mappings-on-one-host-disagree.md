# Two mappings of one file on one host disagreed

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** After another host's `chmod` or rename, a store through one mapping was seen neither by the host's other mapping nor by
`pread`. The other mapping could miss it for ever, even after `msync`.

**Found by.** An independent review of the mount, and the outside check of the promises; the previous release's documents admitted part of it.

**Cause.** The file gets a second FUSE node, with its own pages, unless the first already has pages. A write-back through one node does not
drop the other's pages.

**Fix.** Only one of a file's nodes has any one page. Before a page is read through one node, the same range is written back and dropped in
the others. So is the range of a `read`.

**Cost.** Two such mappings that use the same pages take turns, at a millisecond or more each. One instruction that copies within one page of the file, from one
such mapping to the other, can repeat until its process is signalled.

**Test.** `test_a_store_is_seen_at_once_on_its_host` and `test_a_synced_store_reaches_the_hosts_other_mapping` in
`testing/regressions/test_stale_kernel_state.py`.
