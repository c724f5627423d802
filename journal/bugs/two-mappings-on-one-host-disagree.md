# Two mappings of one file on one host disagree

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** After another host's `chmod` or rename, a store through one mapping was seen neither by the host's other mapping nor by `pread`.
The other mapping could miss it for ever, even after `msync`.

**Cause.** The file gets a second FUSE node, with its own pages, unless the first already has pages. A write-back through one node does not drop the
other's pages.

**Fix.** Not yet attempted. Keep a node that is open for writing, and drop the other nodes' pages after a write-back or a copy.

**Test.** `test_a_store_is_seen_at_once_on_its_host` and `test_a_synced_store_reaches_the_hosts_other_mapping` in
`testing/regressions/test_stale_kernel_state.py`.
