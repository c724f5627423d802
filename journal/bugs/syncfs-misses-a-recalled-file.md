# `syncfs` succeeds on a file that lacks bytes, once another host has read it

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** After a restore, a program wrote to the intact chunk of a file that lacked its end, and another host read the file. `syncfs` then succeeded, while `fsync` and `close` gave `EIO`.

**Found by.** A test of the fixes to merges and restores.

**Cause.** `sync_all` checks only the files whose write lease the host still has.

**Fix.** It also checks the file of each open handle that may have written, as `close` does.

**Cost.** While the volume has damaged files, one request for each such file.

**Test.** `test_a_syncfs_fails_on_a_short_file_after_another_host_has_read_it` in `testing/regressions/test_closes_after_losses.py`.
