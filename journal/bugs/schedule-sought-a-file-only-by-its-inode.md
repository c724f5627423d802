# A schedule deleted a checkpoint's last whole snapshot, if its job had removed it before saving again

**Status:** fixed. **Kind:** lost data. **Area:** snapshots.

**How it showed.** A job unlinked its checkpoint, created it anew, and died while writing. Every kept snapshot left the file out, and the one with a whole checkpoint was deleted.

**Found by.** An outside test of the operator's tools.

**Cause.** Retention looked for an incomplete file in earlier snapshots only by its inode, and none had the new one.

**Fix.** It also keeps the last earlier snapshot that has a whole file at the same path.
Our first version had paths only for a snapshot's first 256 incomplete files, so an outside test still lost such a checkpoint beside 300 logs of a dead host. The record now has the path of each file that it identifies.
A snapshot with more than 16,384 such files, or 2 MiB of their paths, counts as lacking any file, so its schedule deletes nothing.

**Cost.** One lookup in each snapshot for each such path, and up to 2 MiB more in an incomplete snapshot's record.

**Test.** `the_last_snapshot_with_a_whole_file_of_that_name_stays_too` and `the_last_snapshot_with_a_whole_file_of_that_name_stays_beside_more_files_than_are_listed` in `crates/meta/src/volume/tests/snapshots/schedules.rs`.
