# One user takes all of a volume's snapshots

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** In ten seconds a user took 4,096 snapshots of empty directories. Root's snapshots, and every schedule's, then failed.

**Found by.** An independent review of security; the previous release's documents already admitted it.

**Cause.** The limit is counted only for the whole volume.

**Fix.** A sixteenth of a volume's snapshots and schedules is kept for root. Of the rest, the directories of any other owner may have as many as are
still free, which is half at most. Scheduled snapshots count against the directory's owner too.

**Cost.** One user's directories can have at most 1,920 snapshots and 480 schedules.

**Test.** `test_root_can_take_a_snapshot_after_a_user_has_taken_all_she_can` in `testing/regressions/test_hostile_users.py`.
`one_user_cannot_take_all_of_a_volumes_schedules` in `crates/meta/src/volume/tests/snapshots/mod.rs`.
