# Two mappings of one file on one host disagreed

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** After another host's `chmod` or rename, a store through one mapping was seen neither by the host's other mapping nor by
`pread`. The other mapping could miss it for ever, even after `msync`.

**Found by.** An independent review of the mount, and the outside check of the promises; the previous release's documents admitted part of it.

**Cause.** The file gets a second FUSE node, with its own pages, unless the first already has pages. A write-back through one node does not
drop the other's pages.

**Fix.** Only one of a file's nodes has any one page. Before a page is read through one node, the same range is written back and dropped in
the others. So is the range of a `read`.

That leaves a hang. One instruction that copies within one page of the file, from one such mapping to the other, needs the page in both nodes at once.
Each fault drops the other node's page, so the instruction repeats until its process is signalled. `memcpy` uses such an instruction on many x86 processors.
Letting both nodes keep the page would bring the wrong answer back.

**Cost.** Two such mappings that use the same pages take turns, at a millisecond or more each.

**Test.** `test_bytes_can_be_copied_within_a_page_between_two_mappings_of_a_renamed_file` is expected to fail.
For the fix: `test_a_store_is_seen_at_once_on_its_host` and `test_a_synced_store_reaches_the_hosts_other_mapping` in
`testing/regressions/test_stale_kernel_state.py`.
