# The Python package could publish part of a file

**Status:** fixed. **Kind:** lost data. **Area:** other.

**How it showed.** After SIGTERM a job ran on for long enough to rename half a file on a local disk. A transaction committed a file whose `pwrite` had been refused, and `copy(autocommit=False)` replaced its target at once.
A signal handler's exception dropped written text with a clean `close`: in 12 of 80 files if it was a `ValueError`, and 7 of 160 otherwise.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The interpreter is stopped only at its next change of threads. Only `write` counts a gap, and `is_misuse` excuses any `ValueError`. `cp_file` drops its options. A text file forgets its bytes before it looks up `write`, and that lookup ran Python code, in which a handler could raise.

**Fix.** The handler of SIGTERM returns only when the interpreter has been stopped, or will be at its next instruction. [Other threads](other-threads-run-on-after-sigterm.md) stop later.
No Python code runs between a text file's lookup of `write` and the point from which a failure counts as a gap, with or without a codec. An error in a write of `bytes` is never taken for a bad argument.
A draft also counts a failed `pwrite`, `append` or `truncate`. `cp_file` passes its options on.

**Cost.** None.

**Test.** `test_a_transaction_fails_if_a_pwrite_to_its_file_has` in `testing/regressions/test_python_package.py`. In `python/tests`, `test_a_copy_honours_its_options`,
`test_an_exception_at_any_step_of_a_flush_loses_no_text_in_silence` and `test_sigterm_saves_the_writes_and_stops_the_next_call_to_another_file_system`.
