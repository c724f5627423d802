# One misdirected write in an index gave old bytes

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** One drive put a page of its index at the wrong place, so that one page stayed old and another was corrupt. After its server restarted, a third of the reads of a synced block gave old bytes, and the status was healthy.

**Found by.** A test of misdirected writes, on a lab.

**Cause.** Verification ended at the first corrupt sector. If the machine had not rebooted, the drive was opened all the same, and believed the pages beyond that sector.

**Fix.** A drive whose index fails verification stays closed, and is reformatted if its chains can spare it. Otherwise it is [salvaged](../destroying-copies.md): a walk of the tree goes on past each bad page, and only the pages that it has verified can be read.

**Cost.** A damaged last copy serves five seconds later after a restart.

**Test.** `test_a_misdirected_write_in_one_index_gives_no_old_bytes` in `testing/regressions/test_damaged_drives.py`, and `a_salvaged_index_gives_no_old_record_after_a_misdirected_write` in `crates/chunks/src/tests/lost_writes.rs`.
