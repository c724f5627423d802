# After a power cut, one hung drive blocks its chains, and no command helps

**Status:** open. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** All three servers returned, and one drive hung. Up to half of the chains served nothing for as long as it hung, and the status
advised starting servers that were up.

**Cause.** The manager keeps waiting to compare the hung replica, and never replaces it if it has taken the chain over.

**Fix.** Not yet attempted. Treat a stalled replica as down. The chain may then wait for an operator, but one `catena trust` or `catena forget` must
bring it back.

**Test.** `test_one_command_brings_the_chains_back_if_a_drive_hangs_after_a_power_cut` in `testing/regressions/test_chain_recovery.py`.
