# `rm` and `shutil.move` that wait through a restore can still destroy the only whole checkpoint

**Status:** open. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** A backup fell inside a save. The job finished it, meta's store was lost, and the job's next command waited. After the restore, `rm` and `rmtree` removed the previous checkpoint, and `shutil.move` copied the short file over it.

**Found by.** An outside test of the operator's tools.

**Cause.** [A rename or a removal that has waited](waiting-rename-is-replayed-on-a-restored-tree.md) fails. But these programs call `stat` or `open` first, so that call does the waiting, and the removal begins after the restore.
And when `shutil.move` does get that `EIO`, it copies, because the refusal comes from its host and does not make the file unreadable.

**Fix.** None has been built. A rename that begins after the restore now fails if the restore [marked the file as half written](restore-vouches-for-a-half-written-file.md), which covers `mv`.
For the copy, the restore could make such files unreadable, but it cannot tell them from logs. For removals, every waiting call by path could fail, which would also end every job that only reads. A job that made no call during the restore would still remove its old checkpoint.
Until `restore finish` the removed file's chunks stay, so the restore can be repeated.

**Test.** `test_a_removal_whose_stat_waited_through_a_restore_removes_nothing` in `testing/regressions/test_restored_tails.py` is expected to fail.
