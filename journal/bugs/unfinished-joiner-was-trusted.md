# A joiner that replaced a hung member was trusted before it had caught up

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** In the simulator, two of a chain's drives lost a write in an outage. The third had it, took the chain over, and hung while the first was
joining. The first took over as its heir, and the chain resumed from the two drives without the write.

**Found by.** The simulator.

**Cause.** The manager took any joiner that became the only member to have all that the members had. That is true only of one that has finished its pass.

**Fix.** Any other joiner must prove that it has lost nothing, like any successor. If it cannot, the chain is unproven.

**Cost.** Such a chain waits for the hung drive, or for `catena trust`.

**Test.** `a_joiner_that_replaces_a_hung_member_before_it_has_caught_up_is_unproven` in `testing/sim/tests/simulator.rs`.
