# The Python package can still publish part of a file

**Status:** open. **Kind:** lost data. **Area:** other.

**How it showed.** After SIGTERM a job ran on for long enough to rename half a file on a local disk. A transaction committed a file whose `pwrite` had been refused, and `copy(autocommit=False)` replaced its target at once.
A signal handler's exception dropped written text with a clean `close`: in 12 of 80 files if it was a `ValueError`, and 7 of 160 otherwise.

**Found by.** An independent test of the Python package, on a lab.

**Cause.** The interpreter is stopped only at its next change of threads. Only `write` counts a gap, and `is_misuse` excuses any `ValueError`. `cp_file` drops its options. The other losses of text are untraced.

**Fix.** None yet.

**Test.** `test_a_transaction_fails_if_a_pwrite_to_its_file_has` in `testing/regressions/test_python_package.py` is expected to fail. The other cases have no test.
