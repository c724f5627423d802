# An upgrade of a mount hid that a `read` into a mapping had lost its bytes

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** A direct read of another file system [filled pages that had been dropped](read-into-a-mapping-loses-the-bytes.md). After `catena remount`, `msync` succeeded. Without the remount it gave `EIO`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Kept pages were compared only at a sync or a close, and end with the serving process.

**Fix.** They are also compared before a handover. A loss counts as dropped writes, which the next process inherits.

**Test.** `test_a_direct_read_of_another_file_system_into_a_mapping_is_not_lost_in_silence_at_an_upgrade` in `testing/regressions/test_mapped_stores.py`.
