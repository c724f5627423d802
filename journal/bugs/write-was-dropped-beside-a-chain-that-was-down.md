# While a chain was down, writes were accepted against its room, and then dropped

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** The three servers of one chain were down for a while, and a job filled the other three. `df` still showed free space, every `write` of the next file succeeded, and `fsync` gave `ENOSPC`.

**Found by.** An outside test of the core.

**Cause.** The manager counts the room of a drive that is down as free, so that an outage makes writes wait. But a new chunk gave up after 8 s among the full chains that were up.

**Fix.** It goes on for as long as some chain that is not known to be full is down or silent.

**Cost.** If other programs fill the drives during such an outage, `fsync` waits for its end, and no longer fails after 8 s.

**Test.** `test_a_write_waits_for_a_chain_that_is_down_if_the_others_are_full`.
