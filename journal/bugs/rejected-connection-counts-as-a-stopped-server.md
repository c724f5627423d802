# A firewall's rejection counted as proof that a server had stopped

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** It has not been seen. No release had this bug, which was in commit `3c45cc8b`.

**Found by.** A review of [leases through outages](../leases-through-outages.md).

**Cause.** A chain's members can serve on each other's promises for an hour. So `catena abandon`, and trusting an older copy, wait until those members are known to be off.
The manager took a refused connection for that, but a firewall that rejects packets refuses connections too. If it cut all the members off from the managers, hosts on their side could go on reading the old chain.

**Fix.** The manager no longer dials those servers. It accepts only the operator's word, or a heartbeat from the server's next process.

**Test.** `a_chain_whose_members_are_only_silent_is_not_given_away_or_restored_over` in `crates/manager/src/planner/tests/promises.rs`.
