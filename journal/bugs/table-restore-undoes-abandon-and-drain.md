# `restore table` undoes `abandon` and `drain`

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** The table was restored from a backup that preceded the command. Abandoned chains came back as unavailable, so reads hung and `--lost-files` listed nothing. Servers that had been called safe to remove got replicas again, with no warning.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** `manager/src/planner/rebuild.rs` has only the backup's word for both decisions. No drive records a drain, and an abandoned chain's own drives are gone.

**Fix.** Every drive records every abandoned chain, and whether it is being drained itself. The rebuild prefers that to the backup.
The drain's test still failed once after that, with the store lost just as the drain ended. So a drive now counts as drained only once it has heard that it has left its chains.

**Cost.** A few bytes on each drive for each abandoned chain.

**Test.** `test_chains_stay_abandoned_when_an_earlier_table_is_restored` and `test_a_drained_server_stays_empty_when_an_earlier_table_is_restored` in `testing/regressions/test_recovery_commands.py`.
