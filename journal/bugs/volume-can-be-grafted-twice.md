# A volume can be grafted twice, which moves working directories

**Status:** partly fixed. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One volume was grafted at two paths, which cannot be undone. A job worked under one, and another process listed the other.
The job's `../settings` then read another directory's file.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** Nothing checks that a volume has no graft yet (`meta/src/volume/namespace.rs`). The kernel gives a directory one parent, and moves it to the path that was last looked up.

**Fix.** Meta refuses a second graft of a volume within its own, and `catena graft` first asks every volume with a lower number.
No transaction spans volumes, so two commands that graft one volume into two others at the same instant can both succeed. Second grafts that exist already stay.

**Cost.** `catena graft` needs a leader for each of those volumes. From the previous release's, it reads the whole log.

**Test.** None for simultaneous commands, a race that has not been forced yet. `test_a_second_graft_of_a_volume_does_not_move_its_working_directories` in `testing/regressions/test_grafts.py`.
