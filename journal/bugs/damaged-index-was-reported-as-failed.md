# A drive with a damaged index could be reported as failed

**Status:** fixed. **Kind:** other. **Area:** drives and chains.

**How it showed.** `a_lost_page_of_the_index_that_shows_while_the_drive_is_open_is_harmless_or_damage` failed once on a busy machine. With a random delay before the drive's background thread began, it failed in 12 runs of 158.
The drive gave no old data, but said "Previous I/O error occurred", as for a failed disk, where it should have said that its index is damaged.

**Found by.** CI.

**Cause.** After a read has failed, the B-tree tells later calls only that something failed. The drive kept the first error that reached it, which could be such a later call's.

**Fix.** The index remembers the first read that fails, as it did for writes, and the drive reports that.

**Cost.** None.

**Test.** `a_corrupt_index_is_damage_also_to_a_call_that_meets_it_second` in `crates/chunks/src/tests/lost_writes.rs`.
