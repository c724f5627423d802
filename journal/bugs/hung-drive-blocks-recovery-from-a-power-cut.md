# After a power cut, one hung drive blocks its chains, and no command helps

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** All three servers returned, and one drive hung. Up to half of the chains served nothing for as long as it hung, and the status
advised starting servers that were up.

**Found by.** An independent review of the control plane.

**Cause.** The manager keeps waiting to compare the hung replica, and never replaces it if it has taken the chain over.

**Fix.** A hung drive counts as down. If it is the only member, an heir that works takes over. If no holder can prove that it has lost nothing, the chain
waits for the hung drive as for [any other holder](two-drives-outvoted-the-third.md): the status names it, and one `catena trust --drives-are-current` brings every chain back.

**Test.** `one_command_brings_every_chain_back_if_a_drive_hangs_after_a_power_cut` and `heirs_that_have_lost_nothing_take_over_from_a_member_whose_drive_hangs` in `crates/manager/src/planner/tests/outages.rs`, and
`test_one_command_brings_the_chains_back_if_a_drive_hangs_after_a_power_cut` in `testing/regressions/test_chain_recovery.py`.
