# The manager fell behind its requests when a rack died

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** In `catena-test fleet` at full size, a rack died. The manager went on granting leases, but a request for the chain table got no answer in 30 s,
and a meta server logged that it was waiting for a manager. It happened once. The previous release has the same queue, and passed one run on that machine.

**Found by.** `catena-test fleet`.

**Cause.** Every request but a heartbeat waited in one queue, which passes about one request for each turn of the scheduler. On a busy manager the turns are long.
After a rack's death, each of 3,000 hosts reports the dead servers every second, whether or not its last report was answered. Each page of the table also waited
for the whole queue, one page after another. This cause is inferred from the logs and the code. On a starved machine, we then measured 1,370 requests in that queue, and waits of 0.45 s.

**Fix.** There were then 251 queues, and a caller's address chose one. Pages and the status, which are built one at a time anyway, wait in none.
We first tried no queue at all, but one client's flood then made the manager lose its term in four runs of four. With these queues it did so in none of three.

That was not enough for clients that share an address, as the fleet's do. On a starved machine they still gave up connecting after 30 s.
So each address now has 17 queues, and the caller's port chooses one.

**What remains.** Pages now come from [a copy of the table](../fleet-start.md), and other requests reach the planner in batches. At first, calls then stalled for 22 s when the manager died. With [that fixed](../fleet-start.md#a-late-manager-was-given-more-work), one run at full size has passed.
[Later runs](../measuring-0-4.md) stalled writes for up to 5.1 s. Since [leases outlast outages](../leases-through-outages.md), the manager's death also stalls reads for 2 s, and not 0.2 s. That comes with a burst of four more busy cores, whose source is not traced.
With 1,000 servers of 24 drives [the manager still falls behind](../four-times-the-fleet.md) while 12,500 clients connect at once.

**Cost.** A heartbeat can find one request of each queue ahead of it, and not one in all. One host's flood can take 17 queues.
We compared one queue for each address with 17, on a busy machine. Under one host's flood of up to 128,000 requests in flight, the manager kept its term in 11 runs of 11 with either.
A server's longest silence rose from 0.3 s to 0.6 s. With 200,000 or more in flight, it lost its term in three runs of five with one queue, and in two with 17,
so [a client can still overload it](../../docs/security.md). No run changed a chain.

**Test.** None for what remains, which needs `catena-test crowd` from commit `3c45cc8b`, and an idle machine of 32 cores. For the queues, `a_request_that_finds_the_planner_at_work_queues_only_behind_its_own_hosts` in `crates/manager/src/tests.rs`.
