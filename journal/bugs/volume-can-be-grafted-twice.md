# A volume can be grafted twice, which moves working directories

**Status:** fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One volume was grafted at two paths, which cannot be undone. A job worked under one, and another process listed the other.
The job's `../settings` then read another directory's file.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** Nothing checks that a volume has no graft yet (`meta/src/volume/namespace.rs`). The kernel gives a directory one parent, and moves it to the path that was last looked up.

**Fix.** Meta refuses a second graft of a volume within its own, and `catena graft` first asks every volume with a lower number.
No transaction spans volumes, so the command first takes a lock in each of those, and meta grafts only for the holder of its own.

At first there was one lock, in volume 0, and meta did not check it. A command that was frozen for longer than its lease lost the lock and grafted all the same.
We expected to need a commit in two phases, which would have left half-made grafts to undo. With a lock in each volume, the next command fences the frozen one wherever it could graft.

**Cost.** `catena graft` needs a leader for each of those volumes. A command that is killed holds up the next one for 11 s.
Second grafts that exist already stay. The previous release's meta server does not check the lock, and the command reads its whole log.

**Test.** `test_a_second_graft_of_a_volume_does_not_move_its_working_directories`, `test_only_one_of_two_simultaneous_grafts_of_a_volume_succeeds` and `test_a_graft_that_was_frozen_until_another_had_succeeded_fails` in `testing/regressions/test_grafts.py`.
`a_graft_that_needs_a_lock_is_made_only_for_the_holder` in `crates/meta/src/volume/tests/leases.rs`.
