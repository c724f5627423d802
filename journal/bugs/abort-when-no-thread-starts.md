# The process aborted when it could not start a thread

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A job that was at its limit on tasks for a moment died of SIGABRT at its next `fsync`, and lost its unsynced writes. A mount or a storage server would have done the same.

**Found by.** An independent review of the clients.

**Cause.** A pool's threads end after an idle second, and the next job asserted that one could be started. So did a write to several chunks of a shared file.

**Fix.** The job stays in its queue, and the pool tries again every 50 ms. A write to several chunks does the work on its own thread. A storage server waits for the threads that it needs.

**Test.** `writes_wait_while_no_thread_can_be_started` in `crates/catena/tests/files/progress.rs`.
