# `restore table --without` one server puts intact files in doubt

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** A server with two drives died with the manager's store. After a restore without it, 21 of 30 synced files gave `EIO`, although two members of each chain had never stopped.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: `missing_holders` in `manager/src/planner/rebuild.rs` counts silent drives, although one server's drives cannot make up a chain.

**Fix.** None has been built. Counting silent failure domains would [serve old bytes](table-restore-assumes-the-old-min-copies.md): one server may have gone on alone under a lower `min-copies`, which the others never heard of.
The restore needs proof that a member kept its lease until the manager died, and no report holds that.

**Test.** `test_a_table_that_is_restored_without_one_server_keeps_every_file` in `testing/regressions/test_recovery_commands.py` is expected to fail.
