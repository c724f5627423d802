# Closes, unlocks and truncates wait while their mount has no free descriptor

**Status:** fixed. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** With the serving process at its `RLIMIT_NOFILE`, these calls waited until the limit was raised, with no write in flight. SIGKILL did not end them. Other hosts went on. They succeed in release 0.2.0.

**Found by.** An independent test of [the fix for writes that were overtaken](request-overtakes-a-write-without-descriptors.md).

**Cause.** That fix. Each such call must know that no worker has a request that it has yet to note, and reads the workers' states from `/proc`. The fix stays, because the old bug destroyed synced bytes.

**Fix.** If a worker's state cannot be read, `Gate::await_receivers` interrupts its read of the device with the signal that a handover uses, and waits until that read has ended. That takes no descriptor.
Keeping each worker's `status` open would cost a descriptor for each thread, and would not help a worker that starts during the shortage.
A close that drops a lock also waited to see whether its process was exiting. It now does the work of both cases if it cannot tell.

**Cost.** One atomic increment for each request. During a shortage, a close waits for all of its process's asynchronous writes.

**Test.** `test_a_close_with_nothing_in_flight_needs_no_free_descriptor` and `test_a_file_of_known_size_is_locked_unlocked_and_closed_without_a_free_descriptor` in `testing/regressions/test_short_of_resources.py`.
