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

**What remains.** No run at full size has passed since. In each, the virtual machine's host withheld much of its processor time.
The latest lost about 11% that way. It survived the death of a server with a longest call of 2.1 s, and was 2.5 minutes into the rack's phase when we stopped it. At a quarter of the size, both releases passed, with limits on stalls off.
In an earlier run, all clients connected in 33 s and made 1,440,000 correct reads. But the manager handed over twice, a read took 6.6 s, and the run ended when the manager gave no status within 3 s.
Under similar conditions the previous release took 138 s to connect, survived the death of a server, and was still in the rack's phase when we stopped it after nine minutes.
So we cannot tell whether this release is worse at that size, or the machine was too slow. Pages still wait in one queue, even the empty ones that each client fetches every second.

**Cost.** A heartbeat can find one request of each queue ahead of it, and not one in all. One host's flood can take 17 queues.
We compared one queue for each address with 17, on a busy machine. Under one host's flood of up to 128,000 requests in flight, the manager kept its term in 11 runs of 11 with either.
A server's longest silence rose from 0.3 s to 0.6 s. With 200,000 or more in flight, it lost its term in three runs of five with one queue, and in two with 17,
so [a client can still overload it](../../docs/security.md). No run changed a chain.

**Test.** None for what remains, which needs `catena-test fleet` and an idle machine of 32 cores. For the queues, `a_request_that_finds_the_planner_at_work_queues_only_behind_its_own_hosts` in `crates/manager/src/tests.rs`.
