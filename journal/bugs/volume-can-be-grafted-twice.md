# A volume can be grafted twice, which moves working directories

**Status:** open. **Kind:** wrong answer. **Area:** metadata and backups.

**How it showed.** One volume was grafted at two paths, which cannot be undone. A job worked under one, and another process listed the other.
The job's `../settings` then read another directory's file.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** Nothing checks that a volume has no graft yet (`meta/src/volume/namespace.rs`). The kernel gives a directory one parent, and moves it to the path that was last looked up.

**Fix.** None has been built. Refuse a volume that is grafted already.

**Test.** `test_a_second_graft_of_a_volume_does_not_move_its_working_directories` in `testing/regressions/test_grafts.py` is expected to fail.
