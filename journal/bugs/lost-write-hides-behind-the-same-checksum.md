# A drive that lost a write served an old block that had the same checksum

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A file of records that end with their own CRC-32C was overwritten and synced. In a power cut to one server, its drive lost that write to the data file, but kept the later write to its log.
With all servers up again, reads gave the old and the new bytes by turns, and `fsck --data` found no damage. It needs both such data and a drive that ignores flushes. The previous release does the same.

**Found by.** An outside tester of the data path.

**Cause.** A resync compares versions. Only each block's CRC showed whether its bytes had reached the drive, and all blocks of such data have the same CRC. So whatever such data was at that address before passed.
A seed does not help, because a CRC is linear.

**Fix.** A drive stores a second check with each block that it writes: 32 bits of its XXH3 hash. Every read from the device compares it, and a block that fails counts as corrupt.
So such data is now repaired like any other. The drive judges only its own copy, and by what it wrote itself, so a bad copy cannot condemn a good one, even after a power cut to the whole chain.

No message changes, and no format level is needed. In the index the hashes follow the record, and in the log they are the keys of changes that change nothing. The previous release skips both.
A block that it wrote has no hash, and is checked only by its CRC until it is written again. So are all blocks of a chunk that it has changed, or moved from the log to the index, after a rollback.

We did not build two other fixes. Verifying recent writes when a drive opens would have to guess how many the device may have lost.
Copying them again from another member could replace both good copies with the bad one, after a power cut to the whole chain.

**Cost.** A server hashes all that it writes to a drive or reads from one, but not what it serves from its cache. The hash alone took 0.09 to 0.12 CPU-s for each GiB in memory, on a busy AMD EPYC.
The index doubles, from 1.1 to 2.3 KB for each whole chunk, measured on 200,000 chunks. Opening a drive reads the index, and so takes up to twice as long. That time was not measured.
In [the training job](../cost-of-the-fixes.md), the servers now take 1.2 CPU-s for each GiB, where the previous release takes 0.8. That includes the other fixes.

**Blocks that have no hash.** Only a comparison of the copies can show that a drive lost such a block's write. Below format level 7, a drive looks for one when it opens, and reports it.
`catena upgrade finalise` then reads every copy, which gives it its hashes, and compares them. It refuses to reach level 7 while any chunk is corrupt, differs between its copies, or still has CRCs.

Three cases are left to `catena fsck --data`, and all need a drive that ignores flushes and a write that was lost under a release before 01a14f72. Such a block can be read before finalising. If a scrub has already given every block its hash, no drive reports one, although the copies may differ. And a drive that is away while the cluster is finalised reports nothing.
We did not compare all copies at every finalising, because that would take days on a large cluster that never had such a block. Looking for one is a second pass over the index at each start below level 7, and its time was not measured.

**Test.** `blocks_without_hashes_are_all_read_before_finalising` in `crates/catena/tests/files/compatibility/stores.rs`.
`test_a_drive_that_loses_a_write_serves_no_old_block_that_has_the_same_checksum` and the test after it, in `testing/regressions/test_corrupt_blocks.py`, and `crates/chunks/src/tests/same_checksums.rs`.
