# An `RWF_NOAPPEND` write is appended

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** An asynchronous or hidden write with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`, succeeded, but its bytes were at
the end of the file.

**Cause.** FUSE omits the flag. The mount recognised only offsets below every size that the kernel may have had, and did not inspect
asynchronous calls on such a descriptor.

**Fix.** Control blocks and rings are inspected as for `RWF_APPEND`. If the call cannot be found, a write at any offset where no append can
come fails with `EOPNOTSUPP`. What remains is a call that cannot be found, at a remembered size or over 8 MiB beyond one. Its request is
identical to that of an `O_APPEND` write, so the only way to catch it is to refuse hidden appends to shared files, which are far more
common.

**Test.** `an_asynchronous_call_that_asks_not_to_append_is_not_appended` in `crates/catena/tests/mount/stale_size.rs`, and for what remains
`test_a_hidden_noappend_write_at_an_old_end_goes_there_or_fails` and the test after it, for `io_submit`, in `testing/regressions/test_inspected_callers.py`.
