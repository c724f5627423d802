# A save whose last write got `EIO` unseen is published

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A job ran `pickle.dump(state, open(draft, "wb"))` and a rename. Its host paused before the first write, another host looked at the draft, and meta failed over. The job raised nothing, and replaced a good checkpoint with an empty file.

**Found by.** An independent test that gave a finaliser's write other errors than a lack of room.

**Cause.** The new leader cannot tell whether the file has changed, so the descriptor fails, as documented. Python makes the last write in the file's finaliser, which ignores that error. No write that had returned is lost, and only [a write that found no room](refused-last-write-was-published.md) stops a rename.

**Fix.** None yet. Close files, or use `with`. Recording such a write at meta would let a job that was taken for dead spoil its successor's file, so only its own host's rename should fail.

**Test.** `test_a_save_whose_last_write_failed_after_a_pause_is_not_published` in `testing/regressions/test_failed_last_writes.py` is expected to fail.
