# A hidden caller's long asynchronous append gives `EINTR` and leaves a part behind

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A hidden caller appended 17 MiB with `io_submit` and `RWF_APPEND`, just after another host had written the file. The call gave `EINTR`, which says that nothing has changed.
But the file had gained the first 16 MiB, or 16 MiB of zeros and the last part. No earlier bytes were changed. The previous release passed the test in one run.

**Cause.** The kernel sends the call's parts at once, and the mount [checks each alone](../ambiguous-writes.md) against the size that the file had when the call began. If the remembered size is current, the part that
is served first passes. It changes the size, so the other part is refused. Since descriptors with `O_RDWR` [follow the size](../followed-sizes.md), this no longer needs a `stat` first.

**Fix.** A later part [waits for the earlier ones](long-append-was-stored-out-of-order.md) if its caller is visible or uses `O_APPEND`. Here it looks like any write of a slice, and each of those would wait for parts that never come.
The kernel's own truncate would remove the part, but [can erase other hosts' bytes](failed-long-write-erased-the-file.md), so it is refused. Counting a size that the call's own parts have made as expected has not been tried.
Keep such appends to 16 MiB.

**Test.** `test_a_hidden_callers_long_asynchronous_append_is_stored_whole_or_not_at_all` in `testing/regressions/test_inspected_callers.py` is expected to fail.
