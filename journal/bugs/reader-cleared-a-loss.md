# A user who could only read a file cleared its loss

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A mount crashed with a checkpoint's writes in its buffer. Another user opened the file to read, and called `fsync`, which gave `EIO`.
The writer's `rename` then succeeded, and published an empty checkpoint.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The first sync that reported dropped writes cleared them, whoever had made it.

**Fix.** A sync clears the error only if its descriptor can write, or its user owns the file or may write it. The descriptor alone would not do, because `sync FILE` opens
the file to read. The mount and the Python package both check this.

**Cost.** A reader's `fsync` of such a file fails until a writer has cleared the error. The mount cannot see a hidden caller's supplementary groups or capabilities,
so a user who relies on those must open the file for writing.

**Test.** `test_only_a_user_who_may_write_a_file_clears_its_loss` in `testing/regressions/test_hostile_users.py`.
