# After a merge, a snapshot's open files keep their old bytes

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** Ten seconds after a merge, live files were right on every host. Mappings and open descriptors of snapshot files still gave the old bytes, until the file was opened again.

**Found by.** A test of the fixes to merges and restores.

**Cause.** The mount's `drop_pages` goes by its records of nodes, and a snapshot's file has none.

**Fix to try.** For an immutable inode, drop the pages of the node that has its number.

**Test.** None yet: it has been shown only by a script. `test_a_merge_drops_the_old_bytes_that_a_host_has_cached` misses it, because it opens the files again.
