# A hidden caller's long asynchronous append gives `EINTR` and leaves a part behind

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A hidden caller appended 17 MiB with `io_submit` and `RWF_APPEND`, just after another host had written the file. The call gave `EINTR`, which says that nothing has changed.
But the file had gained the first 16 MiB, or 16 MiB of zeros and the last part. No earlier bytes were changed. The previous release passed the test in one run.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel sends the call's parts at once, and the mount [checks each alone](../ambiguous-writes.md) against the size that the file had when the call began. If the remembered size is current, the part that
is served first passes. It changes the size, so the other part is refused. Since descriptors with `O_RDWR` [follow the size](../followed-sizes.md), this no longer needs a `stat` first.

**Fix.** Hidden callers are refused. For any other, the first part [gathers the rest](../split-calls.md) before anything is written, so the call is checked once, and is stored or refused as a whole.
An earlier fix made each part wait for the one before it. That missed a part that the kernel sent late, after waiting for its pages.

**Test.** In `testing/regressions/test_inspected_callers.py`: `test_a_long_asynchronous_append_is_stored_whole_or_not_at_all`,
`test_a_repeated_long_append_is_stored_whole_after_the_file_has_shrunk` and `test_another_host_cannot_cut_an_asynchronous_append_short`.
