# After a truncate had overtaken an asynchronous write, appends went wrong

**Status:** partly fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** On one host, `O_APPEND` failed with `EOPNOTSUPP`, and `RWF_APPEND` overwrote synced bytes.

**Found by.** An independent review of the mount.

**Cause.** The mount assumed that every write raises the kernel's size to its end. An asynchronous write inside the size does not, and a
truncate does not wait for it. So the mount ruled out the size that the kernel really had. Another host's truncate, seen by a `stat`, had
the same effect.

**Fix.** A write whose request is older than the last `SETATTR` changes no size. After a `stat` has lowered the size, each write keeps both
outcomes possible, until one certainly extends the file. The end of a part of a long append also stays possible now, even if a `stat` has
passed it.

One case is left. The kernel numbers a request when it leaves the background queue, so a write that waits there while a truncate starts looks
newer than the truncate. A write waits there only if the mount's 1,536 places (256 if the previous release mounted) fill up just as the kernel admits it.

**A fix for that case was built, and rejected.** Before it answered a truncate, the mount received all that the kernel had queued. If the queue might have been full, or the serving process was new, it kept both sizes possible.
That passed the test. But a tester found that a hidden caller's plain overwrites then gave `EINTR` on a busy or upgraded mount, in a file that no other host used, and C's stdio drops such a write. That is far more common than the bug.

**Cost.** After another host has shortened a file, more of this host's overwrites are inspected, or refused once if the caller is hidden.

**Test.** `test_an_append_goes_to_the_end_after_a_truncate_has_overtaken_a_write_in_a_full_queue` is expected to fail.
For the fix: `an_asynchronous_write_that_a_fall_in_size_overtook_rules_out_no_size` in `crates/mount/src/kernel/tests.rs`, and
`test_appends_go_to_the_end_after_a_truncate_has_overtaken_an_asynchronous_write` in `testing/regressions/test_inspected_callers.py`.
