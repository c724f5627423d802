# `link` of an open file gave `ENOENT` after its host had removed another host's links

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One host kept punching a file, and removed two links that another host had added. A `linkat` through `/proc/self/fd` then gave `ENOENT`, although the file had always had a name. This was never released.

**Found by.** `catena-test races`, with seed 944605.

**Cause.** The kernel had ignored the replies with the other host's links, so a removal took its count from one to zero. [The correction](link-of-a-growing-file-gives-enoent.md) waited for the inode lock only in a lookup that found the count at zero, and a link by descriptor makes no lookup.

**Fix.** A lookup also waits for that lock if the kernel's count is one and the file has more names, since a removal may follow (`mount/src/adapter/links.rs`).

**Cost.** Such a lookup can take up to a second. Each lookup of a file that has several names and is open for writing makes one `statx`.

**Test.** `test_an_open_file_can_be_linked_after_this_host_has_removed_another_hosts_links` in `testing/regressions/test_calls_beside_mappings.py`.
