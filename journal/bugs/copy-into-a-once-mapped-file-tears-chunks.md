# `copy_file_range` tears chunks if its target has ever been mapped

**Status:** partly fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host loaded one byte of a file through a mapping, and closed it. Its later copies of one chunk into that file tore 551 of 561 reads on another host.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** `has_pages` is never cleared (`mount/src/kernel/files/pages.rs`). So each copy gets `EOPNOTSUPP` (`mount/src/adapter/copy.rs`), and the kernel copies in small writes.

**Fix.** A writable mapping needs a descriptor with `O_RDWR`, and keeps it open. So the mount serves the copy itself unless the target has such a descriptor, and has had a page read since this host last had it closed for writing.
It drops the pages first, as for a write. An earlier fix served every copy of whole pages, and so could [discard a store](kernel-discards-a-store-after-a-copy-or-a-punch.md).

**What remains.** A target that has stayed open with `O_RDWR` since it was mapped. `fuse_vma_close` sends no request (`fs/fuse/file.c:2568` in Linux 6.12.124), so the mount must assume that the mapping is still there.
It could make every such copy itself, refuse it, and [store nothing when the kernel repeats it](copy-was-made-twice.md). That was ruled out by reading: any signal would then make a copy happen twice, which can lose another host's write.

**Test.** `test_copy_file_range_replaces_a_chunk_at_once_although_its_target_was_once_mapped` in `testing/regressions/test_times_and_copies.py`. Its case in which the target stays open is expected to fail.
