# An `RWF_NOAPPEND` write is appended

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An asynchronous or hidden write with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`, succeeded, but its bytes were at
the end of the file.

**Cause.** FUSE omits the flag, and the mount took every write on such a descriptor for an append unless it found the caller's request. An `io_submit` that has returned cannot be found.

**Fix.** Control blocks and rings are inspected as for `RWF_APPEND`. If the request is not found, the mount looks for a sign of `RWF_NOAPPEND`: another request with that flag, or a thread that
does not wait for the write. The kernel makes every write that extends a file synchronous (`fuse_direct_IO`), so an appender waits. With such a sign the write is ambiguous: it is refused once, and goes to its offset when it is repeated.

Another sign needs no inspection. An appender that waits holds the kernel's inode lock from the moment it reads the size. So it cannot come at a size that the kernel had passed when someone else last had that lock:
this host's previous write, or [the mount itself](../followed-sizes.md#raising-under-the-inode-lock).

What remains is a call that cannot be found and gives no sign, at a size that the kernel has had since then, or over 8 MiB beyond one. That is the call of a hidden or 32-bit process, or one that extends the file from an io_uring entry that has been reused.
On Linux 7.3 its request equals that of an `O_APPEND` write in every field. The only way to catch it is to refuse such callers' appends to shared files, which are far more common.

**Cost.** An asynchronous `O_APPEND` write can give `EINTR`, if a `stat` raises the remembered size between two steps of its submission, or another host's write does so without the lock. That did not happen in 36,000 appends, beside another host's appends and two processes that called `stat` in a loop.
An append that does not pass the largest remembered size of a shared file, as after a truncate, has its bytes compared with the caller's.

**Test.** `an_asynchronous_call_that_asks_not_to_append_is_not_appended` in `crates/catena/tests/mount/stale_size.rs`, and `test_an_asynchronous_write_at_an_old_end_goes_there_or_fails` in
`testing/regressions/test_inspected_callers.py`, where `test_an_append_that_is_not_found_is_not_refused_because_its_process_has_a_ring` checks the other side,
and `test_a_hidden_noappend_write_at_a_size_that_the_kernel_has_passed_goes_there_or_fails` the last sign. For what remains, `test_a_hidden_noappend_write_at_an_old_end_goes_there_or_fails` there.
