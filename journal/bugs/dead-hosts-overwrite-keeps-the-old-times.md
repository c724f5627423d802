# A dead host's overwrite changes a file, but not its times

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host overwrote 8 MiB in place, and died before it synced. 7 MiB had changed, but `mtime` and `ctime` were the old ones.
`rsync -a` from a good copy then repaired nothing.

**Found by.** Running real programs on a lab's mounts.

**Cause.** Whole chunks are patched at once, and the times change only with the commit. `remove_writer` in `meta/src/volume/writing.rs` leaves them.

**Fix.** None has been built. Set both times when an owner that may have unsynced writes is lost, as `touch_if_leased` does for slices.

**Test.** `test_an_overwrite_that_outlives_its_host_changes_the_files_times` in `testing/regressions/test_times_and_copies.py` is expected to fail.
