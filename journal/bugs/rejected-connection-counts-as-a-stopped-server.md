# A firewall's rejection counts as proof that a server has stopped

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** It has not been seen.

**Found by.** A review of [leases through outages](../leases-through-outages.md).

**Cause.** A chain's members can serve on each other's promises for an hour. So `catena abandon`, and trusting an older copy, wait until those members are known to be off.
The manager takes a refused connection for that, but a firewall that rejects packets refuses connections too. If it cuts all the members off from the managers, hosts on their side could go on reading the old chain.

**A possible fix.** Accept only `catena confirm-off`, or a heartbeat from the server's next process.

**Test.** None yet, because a lab's cuts drop packets and do not reject them.
