# Writes waited without limit when over a quarter of the drives hung

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** With three of eight drives hung, overwrites waited for as long as the third hung, although its chains had two healthy members.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The manager takes at most a quarter of the drives out of use, in case the fault is a shared one.

**Fix.** That limit does not apply to a drive that has finished nothing for ten seconds, and fails a trial against working peers.

**Test.** `drives_that_hang_for_long_leave_their_chains_however_many_they_are` in `crates/manager/src/planner/tests/stragglers.rs`, and
`test_overwrites_go_on_while_three_of_eight_drives_hang` in `testing/regressions/test_client_stalls.py`.
