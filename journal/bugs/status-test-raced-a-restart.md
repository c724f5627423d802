# A test of the status raced a server's restart

**Status:** fixed. **Kind:** faulty test. **Area:** other.

**How it showed.** Once, on overloaded cores, `catena status --strict` exited with 4 just after the status had shown only a warning.

**Found by.** Repeating the regression tests under load.

**Cause.** The test restarts a server to make a drive save a record. The drive had failed to save one before that, so the warning showed before the manager had taken the restarted server's drive out of its chains.

**Fix.** The test waits for `degraded` before it starts the server again.

**Cost.** None in the product.

**Test.** `test_a_drive_that_cannot_save_its_records_is_reported` in `testing/regressions/test_status.py`.
