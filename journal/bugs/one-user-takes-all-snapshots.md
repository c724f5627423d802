# One user takes all of a volume's snapshots

**Status:** open. **Kind:** security. **Area:** security.

**How it showed.** In ten seconds a user took 4,096 snapshots of empty directories. Root's snapshots, and every schedule's, then failed.

**Cause.** The limit is counted only for the whole volume.

**Fix.** Not yet attempted. Give the directories of each owner other than root a part of the limit, and keep a part for root.

**Test.** `test_root_can_take_a_snapshot_after_a_user_has_taken_all_she_can` in `testing/regressions/test_hostile_users.py`.
