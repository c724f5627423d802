# An `RWF_NOAPPEND` write is appended

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An asynchronous or hidden write with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`, succeeded, but its bytes were at
the end of the file.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** FUSE omits the flag, and the mount took every write on such a descriptor for an append unless it found the caller's request. An `io_submit` that has returned cannot be found.

**Fix.** The mount [knows the kernel's size](../settled-sizes.md), and a write at any other offset is no append. For a write at that size it inspects the caller's system call, control blocks and rings.

**What is left.** `fuse_write_flags` (`fs/fuse/file.c:1180` in Linux 7.3.11) omits the call's flag. If a program has reused its io_uring entry, no copy of the flag is left.
Such a write, exactly at the remembered end of a file whose size another host has changed, is taken for an append. To refuse it would [refuse ordinary appends through a ring](ring-append-was-refused.md).
The mount sees the request and could refuse it, so this is a choice, and no limit of the kernel.

**Test.** The tests with `noappend` in their names in `testing/regressions/test_inspected_callers.py`, and `test_an_asynchronous_write_is_not_taken_for_a_later_append_of_the_same_bytes`.
`test_a_noappend_write_through_a_ring_goes_to_its_offset_or_fails[entry-4]` is expected to fail.
