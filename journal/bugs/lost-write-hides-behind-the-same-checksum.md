# A drive that loses a write can serve an old block that has the same checksum

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A file of records that end with their own CRC-32C was overwritten and synced. In a power cut to one server, its drive lost that write to the data file, but kept the later write to its log.
With all servers up again, reads gave the old and the new bytes by turns, and `fsck --data` found no damage. It needs both such data and a drive that ignores flushes. The previous release does the same.

**Found by.** An outside tester of the data path.

**Cause.** A resync compares versions. Only each block's CRC shows whether its bytes reached the drive, and all blocks of such data have the same CRC. So whatever such data was at that address before passes.
A seed does not help, because a CRC is linear.

**Fix.** None has been built. Two are left to try:

- Store a second hash for each write, and verify recent writes when a drive opens as unproven. That changes the log's format.
- Have an unproven drive copy again every chunk that its log names. That can be many gigabytes after each reboot. It is safe only while proven members serve: after a power cut to the whole chain, the bad copy could replace both good ones.

Use drives with power-loss protection, or turn off their volatile write caches. Wiping the drive after its power cut also removes the old bytes.

**Test.** `test_a_drive_that_loses_a_write_serves_no_old_block_that_has_the_same_checksum` in `testing/regressions/test_corrupt_blocks.py` is expected to fail.
