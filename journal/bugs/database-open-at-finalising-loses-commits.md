# A database that was open when the upgrade was finalised can lose commits

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Two hosts of this release opened 12 SQLite databases in WAL mode, with `synchronous = full`, at format level 5. The upgrade was finalised, and the writers' host was then cut off.
The other host's next commits got no error, and in two databases overwrote a commit that had succeeded. Databases that were opened after finalising [gave errors](published-stores-vanish.md) instead.

**Found by.** A check of the promises across an upgrade, on a lab.

**Cause.** Below level 6, `report_mapping` in `client/src/write/stores.rs` sends nothing and succeeds. `announce_mapping` still records that meta has been told, and does not tell it again while the host has a lock on the file.
An SQLite connection keeps one until it is closed. So meta never learns that the file is shared memory. By reading, `reported_drop` in the same file has the same mistake.

**Fix.** A report is recorded only if it was sent, so the first exclusive lock after finalising tells meta.

**Cost.** None.

**Test.** `test_shared_memory_from_before_finalising_reports_its_updaters_death` in `testing/regressions/test_finalising.py`. It needs `CATENA_PREVIOUS_BINARY`.
