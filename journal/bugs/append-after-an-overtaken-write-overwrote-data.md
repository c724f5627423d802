# After a truncate had overtaken an asynchronous write, appends went wrong

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** On one host, `O_APPEND` failed with `EOPNOTSUPP`, and `RWF_APPEND` overwrote synced bytes.

**Found by.** An independent review of the mount.

**Cause.** The mount assumed that every write raises the kernel's size to its end. An asynchronous write inside the size does not, and a
truncate does not wait for it. So the mount ruled out the size that the kernel really had. Another host's truncate, seen by a `stat`, had
the same effect.

**Fix.** A write counts as extending the kernel's size only if it ends past every size that a write in flight can have seen. After any other, the mount [asks the kernel](../settled-sizes.md).
The first fix went by the requests' numbers. But the kernel numbers a request when it leaves the background queue, so a write that waited there looked newer than the truncate.

**Test.** `test_an_append_goes_to_the_end_after_a_truncate_has_overtaken_a_write_in_a_full_queue` in `testing/regressions/test_inspected_callers.py`, and `crates/mount/src/kernel/size_model.rs`.
