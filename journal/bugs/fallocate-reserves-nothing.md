# `fallocate` promises space that does not exist

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** `fallocate` of 4 GiB succeeded on a cluster of 1 GiB, and likewise beyond a quota.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** It only set the size. Space is taken by writes.

**Fix.** Meta stores a *preallocation* for the holes in the range (`meta/src/volume/preallocations.rs`). It counts against the quota at once, and lets the file grow by that
much whatever other files take. The call fails with `EDQUOT` or `ENOSPC`, and changes nothing, if the quota lacks room, or if the volume's preallocations together would
exceed the cluster's free space. A truncate, also to the present size, or a punch gives it back. Below format level 4 the call is checked but nothing is stored.

The manager takes all preallocations off the cluster's free space, so no other file is promised that [room](../room.md).
The other answers are worse. After `EOPNOTSUPP`, glibc's `posix_fallocate` reads and writes one byte of every block, which can undo another host's write, and musl's and `fallocate -l` fail.
Writing zeros would double a checkpoint's writes, and the overwrites would still need fresh space.

**Cost.** One more commit in meta for each call that covers a hole, and one more call for each punch. A truncate to the present size ends the owner's write lease. A refusal comes only after 4 s, because removed files are freed in the background.

**Test.** The tests of `fallocate` in `testing/regressions/test_posix_gaps.py`, and
`test_a_preallocated_file_can_be_written_after_others_have_filled_the_cluster`.
