# A drive that hung while it was opened stopped its server's heartbeat

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** One drive hung on one of the last reads of its opening. All the server's other drives were evicted.

**Found by.** An independent review of the drives and chains.

**Cause.** The server read the drive's small files, and measured its space, under the lock that the heartbeat and every request need.
The heartbeat could also hold the last reference to a failed drive, and then closed it.

**Fix.** The thread that opens a drive does all that I/O before it takes the lock. The thread that closes a drive keeps its reference until
it is the last.

**Test.** `test_a_drive_that_hangs_while_it_is_opened_leaves_its_server_up` in `testing/regressions/test_server_stalls.py`.
