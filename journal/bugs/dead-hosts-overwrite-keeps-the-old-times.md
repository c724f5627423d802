# A dead host's overwrite changes a file, but not its times

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host overwrote 8 MiB in place, and died before it synced. 7 MiB had changed, but `mtime` and `ctime` were the old ones.
`rsync -a` from a good copy then repaired nothing.

**Found by.** Running real programs on a lab's mounts.

**Cause.** Whole chunks are patched at once, and the times change only with the commit. `remove_writer` in `meta/src/volume/writing.rs` leaves them.

**Fix.** Meta sets both times whenever it records that a file has dropped writes.

**Cost.** The times also change if none of those writes had reached a drive. They stay if the dead host's only write had not returned: meta cannot tell that host from an idle one, whose death must not touch its files.

**Test.** `test_an_overwrite_that_outlives_its_host_changes_the_files_times` in `testing/regressions/test_times_and_copies.py`.
