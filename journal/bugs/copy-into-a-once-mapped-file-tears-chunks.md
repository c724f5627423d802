# `copy_file_range` tears chunks if its target has ever been mapped

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host loaded one byte of a file through a mapping, and closed it. Its later copies of one chunk into that file tore 551 of 561 reads on another host.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** `has_pages` is never cleared (`mount/src/kernel/files/pages.rs`). So each copy gets `EOPNOTSUPP` (`mount/src/adapter/copy.rs`), and the kernel copies in small writes.

**Fix.** The mount makes every copy itself. It drops the pages first, as for a write, and [pauses](../paused-mappers.md) the processes that could store to one before the kernel has [discarded it](kernel-discards-a-store-after-a-copy-or-a-punch.md).

Release 0.3.0 still left the copy to the kernel if the target had stayed open with `O_RDWR` since it was mapped. `fuse_vma_close` sends no request (`fs/fuse/file.c:2568` in Linux 6.12.124), so it had to assume that the mapping was still there.

**Test.** `test_copy_file_range_replaces_a_chunk_at_once_although_its_target_was_once_mapped` in `testing/regressions/test_times_and_copies.py`.
