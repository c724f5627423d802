# An ordinary append through io_uring was refused

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** Two hosts appended to one file through io_uring, with `O_APPEND`. If the programs reused an entry or its vector once they had submitted it, as io_uring allows, 24 to 43% of the writes gave `EINTR`.
No release had this bug.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** To stop [`RWF_NOAPPEND` writes from being appended](noappend-write-is-appended.md), the mount refused every io_uring write that it could not find in the caller's memory.

**Fix.** Such a write is an append if the descriptor has `O_APPEND`, the worker waits for it, an append can have its offset, and no entry of the process has `RWF_NOAPPEND`.

**Cost.** An `RWF_NOAPPEND` write at a recent remembered size is appended again, if every entry with the flag has been reused. Nothing that the mount can see tells it from an append,
and the kernel does not repeat a worker's refused write, so one of the two must suffer. Appends are far more common.

**Test.** `test_an_append_through_a_ring_is_not_refused_because_its_entry_or_vector_is_reused` in `testing/regressions/test_inspected_callers.py`,
where `test_a_noappend_write_through_a_ring_goes_to_its_offset_or_fails` checks the other side.
