# A save whose last write got `EIO` unseen is published

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A job ran `pickle.dump(state, open(draft, "wb"))` and a rename. Its host paused before the first write, another host looked at the draft, and meta failed over. The job raised nothing, and replaced a good checkpoint with an empty file.

**Found by.** An independent test that gave a finaliser's write other errors than a lack of room.

**Cause.** The new leader cannot tell whether the file has changed, so the descriptor fails, as documented. Python makes the last write in the file's finaliser, which ignores that error. No write that had returned is lost, and only [a write that found no room](refused-last-write-was-published.md) stops a rename.

**Fix.** When a host loses a write lease, it notes the file's size and modification time (`client/src/failed_saves.rs`). If a write then fails, and the file still has both, that host refuses the file's rename or link, and the rename of a directory above it. It then refuses to open the file for reading, so that `shutil.move` cannot copy it. One sync reports the failure and ends it. The note outlives a crash of the serving process.
The note lists every directory that has been refused. With only the last, as a review found, renaming two in turn published the file.
Recording the write at meta, as for a lack of room, would let a job that was taken for dead spoil its successor's file.

**Cost.** A program that saw the error, and wants to publish the short file, must sync it first. There is one new kind of recovery record.
A directory that has been refused stays so on that host even if another host moves the file out of it, until the file is synced, changed or deleted.

**Limits.** [Another host can still publish the file.](failed-last-write-is-published-by-another-host.md)

**Test.** `test_a_save_whose_last_write_failed_after_a_pause_is_not_published` and `test_a_failed_last_write_spoils_no_later_save` in `testing/regressions/test_failed_last_writes.py`.
