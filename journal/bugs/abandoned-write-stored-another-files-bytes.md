# A write that its sender had given up stored another file's bytes

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Files of records that end with their own CRC-32C were written while one server was frozen for 3 s. Afterwards that server gave another file's bytes for them, for good, and `fsck --data` found no damage.
The same happened on all three copies when a process was killed in a write while the chain's head was slow. The previous release does the same.

**Found by.** An outside tester of the data path.

**Cause.** A write of 128 KiB or more lent its pages to the socket. A sender that gave up reused that memory for its next write, although the socket still referred to it.
We relied on the checksums to fail then. But all blocks of such records have the same CRC. On loopback every unread byte was exposed. On a network it would be those that were still in the sender's queue.

**Fix.** Writes, and the copies that a joiner gets, are copied into the socket. Only the answers to reads are still lent, because their memory is not reused without the reader's acknowledgement.
Writes could keep their memory in the same way, but it comes from several pools and from the kernel's requests, and one missed path would bring the bug back.
Since 0.5.0 [writes are lent again](../lent-writes.md), but only from memory whose owner gives its pages up unless the peer has answered. Any other memory is still copied.

**Cost.** Three more copies of each byte that is written, one on the host and one on each of the first two members.
The training job's checkpoint [fell from about 2.7 to 2.0 GiB/s](../cost-of-the-fixes.md) between the comparisons before and after this fix. We did not measure the fix alone.

**Test.** `test_a_killed_write_stores_no_other_files_bytes_that_have_the_same_checksums` and the test after it, in `testing/regressions/test_corrupt_blocks.py`.
