# A hidden caller's long asynchronous append gives `EINTR` and leaves a part behind

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A hidden caller appended 17 MiB with `io_submit` and `RWF_APPEND`, just after another host had written the file. The call gave `EINTR`, which says that nothing has changed.
But the file had gained the first 16 MiB, or 16 MiB of zeros and the last part. No earlier bytes were changed. The previous release passed the test in one run.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel sends the call's parts at once, and the mount [checks each alone](../ambiguous-writes.md) against the size that the file had when the call began. If the remembered size is current, the part that
is served first passes. It changes the size, so the other part is refused. Since descriptors with `O_RDWR` [follow the size](../followed-sizes.md), this no longer needs a `stat` first.

**Fix.** Hidden callers are [refused from their first call](../one-kind-of-mount.md). The mount finds a visible caller's `io_submit`, and so refuses no part of it.

Earlier fixes made each part wait for the one before it, and read the remembered size to tell a late part from a new call. A `stat` in between defeated that.

**Test.** `testing/regressions/test_mount_privileges.py`. For visible callers: `test_a_long_asynchronous_append_is_stored_whole_or_not_at_all` in `testing/regressions/test_inspected_callers.py`.
