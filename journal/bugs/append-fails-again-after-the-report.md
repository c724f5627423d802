# The append after the one that reports a lost lease fails too

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host was cut off while another ran `ls -l`. A job's append waited, and gave `EIO` when the host was back. So did its next one, so a job that retries once still died.

**Found by.** An outside test of a training job's daily life.

**Cause.** `Client::change` (`client/src/write/mod.rs`) records the report only if the loss was known before the write began, and not if the write finds it.

**Fix.** It also records the report when a write fails with the file's latest error. Another error, such as `EINTR`, has told the program nothing, and does not count.

**Cost.** None.

**Test.** `test_the_append_after_one_that_waited_and_reported_a_lost_lease_succeeds` in `testing/regressions/test_needless_write_errors.py`.
