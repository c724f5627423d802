# A lab or a test could abort someone else's mount

**Status:** fixed. **Kind:** faulty test. **Area:** other.

**How it showed.** Two labs each lost a mount with no fault, in the minute in which two runs of CI on that machine were ended with `SIGTERM`. So we read all code that aborts a FUSE connection, and found two faults.
The regression tests aborted any FUSE mount of the machine that another mount covered. And `catena lab`, if its mount was unmounted at the wrong moment, aborted the next mount to get that connection's number.

**Found by.** A reading of the code, after two labs had each lost a mount.

**Cause.** A test's sandbox detaches its copies of other mounts by path, and at its end aborted all that were left. The lab read the number first, and used it later.

**Fix.** The sandbox spares the connections that it had at its start. The lab opens the connection's `abort` file, and writes to it only if its mount is still there.

Neither fault explains those two labs, whose logs were not kept. An abort leaves a dead mount in place, and one of theirs was unmounted. A `SIGTERM` to any thread of a mount does unmount it,
and that machine reused thread IDs within seconds. We found no code here that signals by an old ID, and did not trace the sender.

**Test.** `test_a_lab_aborts_no_connection_by_the_number_of_a_mount_that_has_gone` and the test after it in `testing/regressions/test_mount_hangs.py`.
