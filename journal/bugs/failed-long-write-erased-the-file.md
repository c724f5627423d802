# A long asynchronous write that failed in part erased other hosts' synced bytes

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** One host opened an empty file with `O_APPEND`, and another wrote to it and synced. The first then appended 32 MiB with `io_submit`. The call failed, for the quota or with no fault at all, and the file was empty.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel splits the call into requests. If one fails, it keeps its old size, and [truncates the file to that](../ambiguous-writes.md). The mount refuses a truncate to any size that the kernel may have.
But it had ruled out the old size when it answered the first part, so it took this truncate for the program's.

**Fix.** If a file has had a request that may be a part of a longer call, and a request has failed, its next `ftruncate` is ambiguous at any size.

**Cost.** The parts that succeeded stay in the file, even if the error is `EINTR`. After such a failure, a hidden caller's next `ftruncate` gives `EINTR` once.
The failure is [saved for the next serving process](remount-forgot-a-failed-long-write.md). A request that a crash interrupts needs no record, since its descriptor can then truncate nothing.

**Test.** `test_a_long_asynchronous_append_that_fails_in_part_does_not_erase_another_hosts_bytes` in `testing/regressions/test_inspected_callers.py`.
