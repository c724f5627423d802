# Two mappings of one file on one host disagreed

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** After another host's `chmod` or rename, a store through one mapping was seen neither by the host's other mapping nor by
`pread`. The other mapping could miss it for ever, even after `msync`.

**Found by.** An independent review of the mount, and the outside check of the promises; the previous release's documents admitted part of it.

**Cause.** The file gets a second FUSE node, with its own pages, unless the first already has pages. A write-back through one node does not
drop the other's pages.

**Fix.** A file has [one node](../one-node.md), and so one set of pages.

An earlier fix let the nodes take turns with each page. One instruction that copied within a page, from one mapping to the other, then repeated for ever.

**Still open.** Two nodes of one file that a mount has inherited from 01a14f72 stay in use, and still take turns (`mount/src/kernel/files/pages.rs`).
By reading, that instruction then repeats for ever. Two tries did not show it. An upgrade could be refused while a file is mapped through two nodes.

**Test.** None for what is left, which needs a build of 01a14f72.
`test_bytes_can_be_copied_within_a_page_between_two_mappings_of_a_renamed_file`, `test_a_store_is_seen_at_once_on_its_host` and
`test_a_synced_store_reaches_the_hosts_other_mapping` in `testing/regressions/test_stale_kernel_state.py`.
