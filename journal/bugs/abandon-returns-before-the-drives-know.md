# A table that is lost just after `catena abandon` is restored with the chains awaited again

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** The managers' store was wiped a moment after `catena abandon` had succeeded. After `catena restore table`, reads of those chains waited again for drives that were gone.

**Found by.** A regression test, in one run of CI.

**Cause.** A table is rebuilt from what the drives remember, and they learn of a change with their next heartbeat, up to 100 ms later. The command returned as soon as the store had the change.

**Fix.** The manager confirms the order only when every server that answers has applied it (`manager/src/planner/admin.rs`).

**Cost.** The command takes about one more heartbeat.

**Test.** `test_chains_stay_abandoned_if_the_table_is_lost_as_soon_as_the_command_returns` in `testing/regressions/test_recovery_commands.py` freezes the storage servers to force the race.
