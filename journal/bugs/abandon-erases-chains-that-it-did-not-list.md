# `abandon` erases chains that its listing had not shown

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Three of four servers were lost, and `catena abandon` listed 11 chains. The fourth was restarting when the operator added `--accept-data-loss`. All 43 chains were abandoned, and its drive was emptied when it returned.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** The confirming command takes whatever is unavailable at that instant (`catena/src/abandon.rs`), even if a holder has been down for only seconds.

**Fix.** The listing prints a code that stands for its chains and their copies, and the confirmation repeats it with `--listed`. A list that has changed is refused.
The code may be left out only while every drive is up, replaced or forgotten, since no chain can then be waiting for a restart.

**Cost.** While a drive is down, `--accept-data-loss` alone is refused, so a script must pass the `code` of `--json`.

**Test.** `test_abandon_spares_the_chains_of_a_server_that_went_down_after_the_listing` in `testing/regressions/test_recovery_commands.py`.
