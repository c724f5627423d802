# A graft silently ended the snapshot schedule above it

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** After `catena graft --at /teams/vision`, every scheduled snapshot of `/teams` failed. A graft cannot be undone.

**Found by.** A trial of an operator's work.

**Cause.** A snapshot cannot cross volumes, and only the snapshot checked that.

**Fix.** Meta refuses a graft below a schedule, a schedule above a graft, and a rename that would move a graft below a schedule.

**Test.** `no_graft_gets_below_a_schedule` in `crates/meta/src/volume/tests/snapshots/schedules.rs`, and `testing/regressions/test_silent_mistakes.py`.
