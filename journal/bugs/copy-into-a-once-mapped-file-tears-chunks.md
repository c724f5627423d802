# `copy_file_range` tears chunks if its target has ever been mapped

**Status:** partly fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host loaded one byte of a file through a mapping, and closed it. Its later copies of one chunk into that file tore 551 of 561 reads on another host.

**Found by.** Tests of a mount's calls beside other hosts and faults, on a lab.

**Cause.** `has_pages` is never cleared (`mount/src/kernel/files/pages.rs`). So each copy gets `EOPNOTSUPP` (`mount/src/adapter/copy.rs`), and the kernel copies in small writes.

**Fix.** The mount serves the copy itself unless the target is open with `O_RDWR`, which a writable mapping needs. It drops the pages first, as for a write.
An earlier fix served every copy of whole pages, and so could [discard a store](kernel-discards-a-store-after-a-copy-or-a-punch.md).

**What remains.** A target that has been mapped and is open with `O_RDWR`. The mount is not told when a mapping ends.

**Test.** `test_copy_file_range_replaces_a_chunk_at_once_although_its_target_was_once_mapped` in `testing/regressions/test_times_and_copies.py`. Its case with `O_RDWR` is expected to fail.
