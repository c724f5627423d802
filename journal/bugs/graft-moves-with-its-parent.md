# A graft is renamed with its parent

**Status:** fixed. **Kind:** broken promise. **Area:** metadata and backups.

**How it showed.** An ordinary user renamed the directory above a graft. The volume moved with it, and a new directory at the old path took its writes.

**Found by.** Tests of the operator's commands, on a lab.

**Cause.** A rename checks only for schedules above grafts (`meta/src/volume/namespace.rs`).

**Fix.** A rename gives `EBUSY` if a graft lies below the directory. That replaces the check for schedules.

**Cost.** Such a directory can never be renamed.

**Test.** `test_a_graft_cannot_be_moved_by_renaming_its_parent` in `testing/regressions/test_grafts.py`.
