# `copy_file_range` tears chunks if its target has ever been mapped

**Status:** partly fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host loaded one byte of a file through a mapping, and closed it. Its later copies of one chunk into that file tore 551 of 561 reads on another host.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** `has_pages` is never cleared (`mount/src/kernel/files/pages.rs`). So each copy gets `EOPNOTSUPP` (`mount/src/adapter/copy.rs`), and the kernel copies in small writes.

**Fix.** The mount serves a copy of whole pages itself, and drops those pages first, as for a write.

**What remains.** A copy that begins or ends inside a page of such a target. After the answer the kernel discards the whole page (`truncate_inode_pages_range` in `__fuse_copy_file_range`).
A store to the rest of that page would be lost, and the mount is not told when the last mapping ends.

**Test.** `test_copy_file_range_replaces_a_chunk_at_once_although_its_target_was_once_mapped` in `testing/regressions/test_times_and_copies.py`. Its unaligned case is expected to fail.
