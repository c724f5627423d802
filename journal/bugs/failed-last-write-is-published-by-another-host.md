# Another host publishes a save whose last write got `EIO` unseen

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** As in [the case of the host's own rename](failed-last-write-is-published.md), but another host renames the draft. The writer's own rename succeeds too if anyone has changed the file's contents or modification time since the lease was lost.

**Found by.** A review of that fix.

**Cause.** Only the writer's host knows that the write failed, and it cannot tell a fellow writer from a successor.

**Fix.** None. Close files, or use `with`. Recording the write at meta was not built: a job that was taken for dead could then make its successor's file unreadable on every host.

**Test.** `test_another_host_does_not_publish_a_save_whose_last_write_failed` in `testing/regressions/test_failed_last_writes.py` is expected to fail.
