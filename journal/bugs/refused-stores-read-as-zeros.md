# A mapped array that met the quota read as zeros

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A job filled a new `numpy.memmap` beyond the quota, and exited with 0. Another host read zeros, with no error.

**Found by.** An outside test of ordinary training programs.

**Cause.** The stores were refused at their write-back, after the job's last call. Only a sync or a rename reported that.

**Fix.** A host whose stores find no room tells meta before it gives the file up, and the file is then [unreadable](refused-rename-was-answered-by-copying.md) until a sync has reported the loss or the file is emptied.
Files that programs lock in parts and use as shared memory are exempt. They have their own rule, and their next user must read them to rebuild them.

**Cost.** The whole file gives `EIO`, and not only the lost pages. Other hosts' reads fail only from format level 8.

**Two slips in the first fix,** both found by reading it. [One is open.](refusal-of-stores-outlasts-a-new-save.md)
And a host counted as a file's mapper although it had only a write-only descriptor (`test_a_log_whose_dead_writer_had_copied_it_stays_a_log`).

**Test.** `test_each_call_that_vouches_for_a_file_fails_after_each_kind_of_loss` in `testing/regressions/test_short_saves.py`.
