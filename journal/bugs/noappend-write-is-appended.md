# An `RWF_NOAPPEND` write is appended

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An asynchronous or hidden write with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`, succeeded, but its bytes were at
the end of the file.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** FUSE omits the flag, and the mount took every write on such a descriptor for an append unless it found the caller's request. An `io_submit` that has returned cannot be found.

**Fix.** Control blocks and rings are inspected as for `RWF_APPEND`. If a visible caller's request is not found, the write is an append only if the process has no ring of either kind, and waits in a call without the flag.
Otherwise it is ambiguous: it is refused once, and when it is repeated its offset shows what it is.

An earlier fix took such a write for an append unless it saw a sign of the flag, such as a thread that did not wait. That guessed wrong when the thread had gone on to `fsync`, `execve` or a longer append,
when an old io_uring entry named the same buffer, and for a 32-bit process.

An io_uring write that is not found is [an exception](ring-append-was-refused.md). If its worker waits and no entry of the process has the flag, it is judged by its offset, like a hidden caller's.

For a hidden caller, only the offset can show the flag. An appender that waits holds the kernel's inode lock from the moment it reads the size. So it cannot come at a size that the kernel had passed when someone else last had that lock:
this host's previous write, or [the mount itself](../followed-sizes.md#raising-under-the-inode-lock).

What remains is a write at a size that the kernel has had since then, from a hidden caller or from an io_uring entry that has been reused.
On Linux 7.3 its request equals that of an `O_APPEND` write in every field. The only way to catch it is to refuse such callers' appends to shared files, which are far more common.
A visible caller's asynchronous write, with or without the flag, can still be mistaken for an append of the very same bytes to the same file, if its thread is making one by the time the mount looks.
An old entry of a ring counts as one while that thread waits in another write through the ring.

**Cost.** An `O_APPEND` write through io_uring can give `EINTR` if it is not found, and another entry has `RWF_NOAPPEND`. An asynchronous `O_APPEND` write can also give `EINTR`, if a `stat` raises the remembered size between two steps of its submission, or another host's write does so without the lock. That did not happen in 36,000 appends, beside another host's appends and two processes that called `stat` in a loop.
An append that does not pass the largest remembered size of a shared file, as after a truncate, has its bytes compared with the caller's.

**Test.** `an_asynchronous_call_that_asks_not_to_append_is_not_appended` in `crates/catena/tests/mount/stale_size.rs`, and `test_an_asynchronous_write_at_an_old_end_goes_there_or_fails` in
`testing/regressions/test_inspected_callers.py`, where `test_a_noappend_write_is_not_appended_whatever_its_thread_does_next` and `test_a_32_bit_call_appends_unless_it_asks_not_to` check the former guesses,
`test_an_append_that_is_not_found_is_refused_once_only_if_its_process_has_a_ring` the other side,
and `test_a_hidden_noappend_write_at_a_size_that_the_kernel_has_passed_goes_there_or_fails` the offset. For what remains, `test_a_hidden_noappend_write_at_an_old_end_goes_there_or_fails` there,
one case of `test_a_noappend_write_through_a_ring_goes_to_its_offset_or_fails`, and `test_an_asynchronous_write_is_not_taken_for_a_later_append_of_the_same_bytes`.
