# A schedule deleted a checkpoint's last whole snapshot, if its job had removed it before saving again

**Status:** partly fixed. **Kind:** lost data. **Area:** snapshots.

**How it showed.** A job unlinked its checkpoint, created it anew, and died while writing. Every kept snapshot left the file out, and the one with a whole checkpoint was deleted.

**Found by.** An outside test of the operator's tools.

**Cause.** Retention looked for an incomplete file in earlier snapshots only by its inode, and none had the new one.

**Fix.** It also keeps the last earlier snapshot that has a whole file at the same path.

**Cost.** One lookup in each snapshot for each such path.

**Left.** Only a snapshot's first 256 incomplete files have paths. So beside 300 logs of a dead host, an outside test still lost such a checkpoint's last snapshot. The record could hold a hash of each further path.

**Test.** None for what remains, which only a script has shown. For the fix: `the_last_snapshot_with_a_whole_file_of_that_name_stays_too`.
