# An `RWF_NOAPPEND` write is appended

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An asynchronous or hidden write with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`, succeeded, but its bytes were at
the end of the file.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** FUSE omits the flag, and the mount took every write on such a descriptor for an append unless it found the caller's request. An `io_submit` that has returned cannot be found.

**Fix.** The mount [knows the kernel's size](../settled-sizes.md), and a write at any other offset is no append. For a write at that size it inspects the caller's system call, control blocks and rings.

`fuse_write_flags` (`fs/fuse/file.c:1180` in Linux 7.3.11) omits the call's flag. If a program has reused its io_uring entry, no copy of the flag is left, and release 0.3.0 took such a write for an append.
It is now [ambiguous](../ambiguous-writes.md): it succeeds if the file ends at its offset, and otherwise gives `EAGAIN` and changes nothing. The refusal changes the remembered size, so the repetition shows which kind it is.

Commit 3c45cc8b trusted a ring's append only at the kernel's size, and that rule is kept. Alone, it leaves the write that is exactly at the remembered end of a file which another host has extended.

**Cost.** An ordinary append through a reused entry or vector looks the same, so it [gets that error too](ring-append-was-refused.md).

**Test.** The tests with `noappend` in their names in `testing/regressions/test_inspected_callers.py`, above all `test_a_noappend_write_through_a_ring_goes_to_its_offset_or_fails`,
and `test_an_asynchronous_write_is_not_taken_for_a_later_append_of_the_same_bytes`.
