# After a merge, a snapshot's open files keep their old bytes

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** Ten seconds after a merge, live files were right on every host. Mappings and open descriptors of snapshot files still gave the old bytes, until the file was opened again.

**Found by.** A test of the fixes to merges and restores.

**Cause.** The mount's `drop_pages` goes by its records of nodes, and a snapshot's file has none.

**Fix.** For an inode without such a record, the mount drops the pages of the node that has its number. After a crash or a remount the client does not know an open file's chains until it reads it again, so a merge drops the pages of all such files.

**Cost.** Those files are read again, even if the merge was on another chain.

**Test.** `test_a_merge_drops_the_old_bytes_that_a_host_has_cached` in `testing/regressions/test_merged_copies.py`. It had missed this bug, because it opened the files again while it waited.
