# An append through a reused io_uring entry can be refused

**Status:** kernel limit. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** Two hosts appended to one file through io_uring, with `O_APPEND`. If the programs reused an entry or its vector once they had submitted it, as io_uring allows, 24 to 43% of the writes gave `EINTR`.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** To stop [`RWF_NOAPPEND` writes from being appended](noappend-write-is-appended.md), the mount refused every io_uring write that it could not find in the caller's memory.

**Why it stays.** The kernel gives the mount the same request for such an append as for an `RWF_NOAPPEND` write at the remembered size: `fuse_write_flags` sends the descriptor's flags and not the call's
(`fs/fuse/file.c:1105` in Linux 6.12.124), and `io_uring/rw.c:291` has copied the flag out of the entry. Release 0.3.0 took both for appends, and so put the other write in the wrong place.

Both now give `EAGAIN` if another host has changed the file's size since the kernel chose the offset, and change nothing. The kernel does not repeat a worker's write, so the program must.
A program avoids the error if it leaves each entry and its vector alone until the write has completed.

**Test.** `test_an_append_through_a_reused_entry_or_vector_is_refused_only_once_after_another_hosts_append` in `testing/regressions/test_inspected_callers.py`,
where `test_a_noappend_write_through_a_ring_goes_to_its_offset_or_fails` checks the other side.
