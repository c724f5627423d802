# A volume can be grafted twice, which moves working directories

**Status:** partly fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One volume was grafted at two paths, which cannot be undone. A job worked under one, and another process listed the other.
The job's `../settings` then read another directory's file.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** Nothing checks that a volume has no graft yet (`meta/src/volume/namespace.rs`). The kernel gives a directory one parent, and moves it to the path that was last looked up.

**Fix.** Meta refuses a second graft of a volume within its own, and `catena graft` first asks every volume with a lower number.
No transaction spans volumes, so the command holds a lock in volume 0 from before it asks until it has grafted.

**Cost.** `catena graft` needs a leader for each of those volumes. From the previous release's, it reads the whole log. A command that is killed holds up the next one for 11 s.

**Still open.** A command that is frozen or cut off from volume 0 for longer than its lease loses the lock, and may still graft. Only a commit in two phases would prevent that, with a way to undo a half-made graft. Second grafts that exist already stay.

**Test.** None for the frozen command, which would have to be stopped between two requests. `test_a_second_graft_of_a_volume_does_not_move_its_working_directories` and `test_only_one_of_two_simultaneous_grafts_of_a_volume_succeeds` in `testing/regressions/test_grafts.py`.
