# Two mappings of one file on one host disagreed

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** After another host's `chmod` or rename, a store through one mapping was seen neither by the host's other mapping nor by
`pread`. The other mapping could miss it for ever, even after `msync`.

**Found by.** An independent review of the mount, and the outside check of the promises; the previous release's documents admitted part of it.

**Cause.** The file gets a second FUSE node, with its own pages, unless the first already has pages. A write-back through one node does not
drop the other's pages.

**Fix.** A file has [one node](../one-node.md), and so one set of pages.

An earlier fix let the nodes take turns with each page. One instruction that copied within a page, from one mapping to the other, then repeated for ever.

Only a release before 0.3.0 gave a file two nodes. Such a mount is [not taken over](../oldest-release.md), and the code that let inherited nodes take turns is deleted.

**Test.** `test_a_mount_with_a_process_from_before_the_previous_release_is_not_taken_over` in `testing/regressions/test_inherited_mounts.py`.
`test_bytes_can_be_copied_within_a_page_between_two_mappings_of_a_renamed_file`, `test_a_store_is_seen_at_once_on_its_host` and
`test_a_synced_store_reaches_the_hosts_other_mapping` in `testing/regressions/test_stale_kernel_state.py`.
