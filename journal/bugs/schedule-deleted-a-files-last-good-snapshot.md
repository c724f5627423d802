# A schedule deleted the only snapshot that had a file's good version

**Status:** fixed. **Kind:** lost data. **Area:** snapshots.

**How it showed.** In two ways.

- A host died with a synced file open, so the schedule left that file out. The file was then deleted by mistake. The next run deleted the one snapshot that had it, although two kept ones were from when it existed.
- After `restore volume`, a file was in doubt, and the backup's snapshot had its last good version. The schedule deleted that snapshot 8 s after meta had started.

**Found by.** Outside tests of the operator's tools and of the Python package.

**Cause.** Only the newest snapshot's omissions protected an older one, and the schedule knew nothing of restores or of damage.

**Fix.** One function says which snapshots have expired (`expired_snapshots`).
Each kept snapshot that lacks a file, or its dropped writes, keeps the last earlier one that has that file in full. Nothing expires before `restore finish`.
While the volume has files in doubt, or may have some with lost chunks, the schedule also keeps its oldest `--keep` snapshots, which are those that it had when the damage came. [A later fix](schedule-deletes-snapshots-while-chains-are-down.md) replaced that count with dates.

**Cost.** While any file of the volume is damaged, each of its schedules holds up to twice as many snapshots.

**Test.** `a_files_last_snapshot_stays_while_any_kept_one_has_left_it_out`, `a_schedule_deletes_nothing_during_a_restore` and `test_a_schedule_keeps_a_damaged_files_last_good_version_after_a_restore`.
