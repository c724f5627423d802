# Valid calls fail although nothing has failed

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A hidden caller's `pwrite` or `ftruncate` at a remembered size gives `EINTR`, and its `RWF_NOAPPEND` gives `EOPNOTSUPP`. After any failed write, `ftruncate` fails on that descriptor. A rename in a sticky
directory gives `ESTALE` if the files are replaced twice during the call.

**Cause.** FUSE hides what the caller meant, and the mount prefers an error that changes nothing to a guess.

**Fix.** Not yet attempted. They need the kernel to pass on the call's flags, and to mark its own truncates.

**Test.** `test_a_hidden_callers_valid_call_succeeds` and
`test_a_file_can_be_shortened_after_a_write_was_refused` in `testing/regressions/test_stale_kernel_state.py`. The `ESTALE` has no test here, because
it needs two renames inside one call.
