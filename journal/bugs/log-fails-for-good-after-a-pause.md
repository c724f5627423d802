# A job's log fails for good after its host has paused

**Status:** partly fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A mount was frozen for 13 s while another host ran `ls -l`. The job lost its last lines, and every later write to its standard output gave `EIO`.
A job cannot open that again. After a host's death, RocksDB likewise never restarted: it renames its old log, gets `EIO`, and nothing says that `sync FILE` is the cure.

**Found by.** Running real programs on a lab's mounts.

**Cause.** A log has the rules of a checkpoint, for which any lost write must stop both the writer and the rename.

**Fix.** Once a write or a sync through a descriptor has reported a lost lease, appends through it go on. They replace nothing. Its syncs and its `close` still fail, so a checkpoint cannot pass for complete.
The same holds after any other loss of nothing but appends, and across a remount. See [logs that go on](../logs-that-go-on.md).
The Python package's appends go on in the same way. A log that [lost nothing](pause-fails-a-log-that-lost-nothing.md) gets no error, however it was opened.

**Cost.** A program that ignores the error gets a file that lacks bytes in the middle, rather than at the end.

**Still open.** A log that was opened without `O_APPEND`, as by the shell's `>`, still fails once it has lost lines. Synchronous appends and those of over 16 MiB fail too.
Such a descriptor's position lies past the file's new end, and the mount cannot move it. So a write that succeeds either leaves zeros for the lost lines, or lands elsewhere than its offset, or follows a range that gives `EIO`.
The first two are wrong answers, and with the third `cat` and `tail -f` stop at the gap. The only way left is to keep a copy of the unsynced lines and write them again, which has not been built.
RocksDB still needs `sync FILE` after a host's death, since its rename looks like that of a checkpoint.

**Test.** `test_a_log_can_be_appended_to_again_after_its_loss_has_been_reported`, and `test_a_log_without_o_append_can_be_written_again`, which is expected to fail, in `testing/regressions/test_unsaved_writes.py`.
`test_a_resumed_log_can_be_appended_to_after_a_remount` and `test_a_log_outlives_a_crash_that_stops_a_checkpoint` in `testing/regressions/test_resumed_logs.py`.
`test_a_suspended_job_can_append_through_the_package_again` in `testing/regressions/test_needless_write_errors.py`.
