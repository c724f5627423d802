# A mount ended if its serving process was killed just after it had started

**Status:** fixed. **Kind:** crash. **Area:** other.

**How it showed.** A file was created on a new mount, and the serving process was killed. No successor started, and the mount was gone.

**Found by.** CI. Over io_uring, the test failed in 4 runs of 30 on busy cores.

**Cause.** A serving process answers calls before it tells the supervisor that it serves. Over io_uring it first waits for every core's queue. The supervisor took a death in that time for a failure to start.

**Fix.** A first process that is killed from outside, once it has been told to serve, is restarted like any other.

**Test.** `test_a_file_that_was_created_and_not_written_reports_nothing_after_a_crash` in `testing/regressions/test_mount_recovery.py`, with `CATENA_IO_URING=true`.
