# One zeroed sector of its index made the whole of a last copy unreadable

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** Two drives were down, and the third had one zeroed sector in its index. It did not open, and all 32 chains were unavailable. After a reboot, a garbled sector did the same.

**Found by.** A test of damaged indexes, on a lab.

**Cause.** Zeros may stand for many lost writes, and the drive had no way to verify the pages beyond them.

**Fix.** The drive is [salvaged](../destroying-copies.md), whatever the damage and whether or not the machine has rebooted.

**Cost.** None.

**Test.** `test_a_last_copy_with_a_zeroed_index_sector_serves_its_other_chunks` in `testing/regressions/test_damaged_drives.py`.
