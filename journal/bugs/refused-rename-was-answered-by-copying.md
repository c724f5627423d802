# `shutil.move` published a short file whose rename had been refused

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host died with half of a shard unsynced. `shutil.move` on another host raised nothing, and the published file had half the bytes and no error.

**Found by.** An outside test of the Python package and its connectors.

**Cause.** `shutil.move` answers any failure of `rename` by copying and deleting, and a file with dropped writes could be read. `mv` between volumes copied without any check.

**Fix.** Before meta refuses a rename or a link, it recalls the file's leases and marks it unreadable (`meta/src/volume/flaws.rs`). Reads then give `EIO` on every host, until a sync has reported the loss or the file is emptied.
A rename between volumes makes the same check before it answers `EXDEV`.

**Attempt.** Failing only reads let an empty file through, because `sendfile` copies it without asking the mount. And `shutil.move` emptied its destination, the last good checkpoint, before its read failed. So the mount refuses the `open` for reading too, unless it has `O_NONBLOCK`, as that of `sync FILE` does.

**Cost.** A program that accepts such a file by `fsync` must open it for writing, or with `O_NONBLOCK`. A read of an unreadable file asks meta. The mark is a new record, of format level 8. Below that level a failover forgets it, until the next refusal.

**Test.** `test_a_file_whose_rename_was_refused_is_unreadable_until_it_is_cured` and `test_each_call_that_vouches_for_a_file_fails_after_each_kind_of_loss` in `testing/regressions/test_short_saves.py`.
