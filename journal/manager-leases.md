# Taking a server out of its chains safely, and in under three seconds

**Summary.** A replica may serve reads until its server's lease ends, so the manager must be sure that the lease has
ended before it removes the replica from its chain. That has to hold despite restarts, delayed heartbeats, one-way
partitions and the manager's own pauses, and take under 3 s. The manager computes each chain's next membership from its
stored record and the latest heartbeats, so a new leader has no half-finished procedure to resume. A restarted server
proves that it is the newer process by quoting its predecessor's identifier, which saves waiting for the 2 s lease. In
three runs with six servers and no data, the cluster was fully replicated again 0.83 to 0.85 s after a restart. The rule
for two servers that cannot reach each other has since become part of
[one mechanism for drives and links](faulty-parts.md).

**Problem.** The manager must know that a replica's lease has ended before it publishes a chain without that replica.
Servers restart, heartbeats are delayed, commits to etcd are slow, and the fault may be the manager's own.

Figures marked *scenario* are in simulated time, from `cargo test -p catena-manager`. Its stand-in servers have clocks 5%
slow, and every commit is checked against the leases that they believe they hold.

## No procedures, only states

A server's restart changes some 400 chains and a dead rack 7,700, which is more than one commit should carry. We could
store a list of steps for a new leader to resume, but that would be a second mechanism to get right. Instead, each
membership in a chain names the *drive incarnation* that joined: the count of times that the drive had been opened. One
small record admits a restart, and thereby marks all of that drive's memberships as stale, or as void if the disk is an
old copy. A chain's next version is a function of its record and the latest reports. So the changes can be split into
batches anywhere, and a new leader simply looks at every chain.

## Which process is the later one

Each run of a server's process has a random identifier, its *incarnation*, so incarnations have no order. Suppose that
process B starts, sends one heartbeat and dies. Process C then starts and is admitted, and B's delayed heartbeat arrives
afterwards. It looks like a restart with an old disk. C would be evicted while it holds a lease, and a chain with C as
its last member would be lost.

| Option | Verdict |
|---|---|
| Remember retired incarnations | The first idea. It misses B, which was never seen |
| Admit a newcomer only once the incumbent's lease is out | Every restart stalls writes for 2 s, and B still wins if C is paused |
| Order by wall clock, or by a counter on disk | Clocks step, and an old disk has an old counter |
| **The newcomer must quote the incumbent's incarnation** | Chosen. One more round trip |

Only a process that was alive after C started can quote C's incarnation. If that process also has C's address and one of
C's drives, which only one process can have at a time, then C is dead and its lease need not be waited for. We timed
this with real processes (`lab kill`, `lab start`, then timing `lab wait`; six servers, empty chains, etcd, a debug
build on a busy machine). The cluster was fully replicated again in 0.85, 0.84 and 0.83 s. After `lab wipe` the two
processes have no drive in common, so the manager waits for the old lease, and it took 2.6 s.

## A server that cannot hear

In a one-way partition, a server's heartbeats arrive but the manager's answers, which grant the lease, do not. The
server has no lease and serves nothing, yet looks healthy. When the manager counted every heartbeat as a sign of life,
the scenario's writes stayed stalled while all 128 chains were reported healthy. Detecting the fault first and *then*
letting the lease run out would add two waits together. So a heartbeat that acknowledges no newer grant does not count
as a sign of life, and is granted only what is left of the lease. Such a server is evicted as soon as a dead one would
be. A healthy server that loses one answer gets one shorter lease.

## Suspecting oneself

Three rules, each of which a scenario fails without:

- Silence counts only while the manager is listening. A gap in its own activity counts for at most 250 ms.
- When more than half of the servers, or in a large fleet more than a quarter, are silent together, the verdict takes 5 s, not 2.1.
  A cap on evictions was rejected: a server without a lease serves nothing either way, so refusing to evict four dead of six only
  keeps the other two from working.
- After an outage, the first server back may evict nobody for one lease. Otherwise, once a cut-off manager is
  reconnected, whichever server reaches it first would take all its chains alone.

## Failing together

Suppose that members A, B and C lose power, and A is back first, while B and C still look alive. Removing the restarted
A from the chain is safe, but if B and C never return, the chain is lost although A has all the data. So the manager
removes A only if it has heard from the others *since* A's restart. While any member has been neither heard from nor
declared dead, the chain does not change. That member is stalling the chain's writes anyway.

## Two servers that cannot reach each other

A server reports to the manager when it cannot reach its neighbour in a chain. The report counts after 0.3 s during
which both servers sent heartbeats without a gap. The manager then separates the pair in every chain at once; if it went
chain by chain, one call could meet the stall several times. The server that has trouble with more neighbours is the one
that leaves. With a single report nothing tells the two apart, and either choice lets a bad server displace one good one
until a second report arrives. We remove the server that was reported, since the reporter has at least received a write.

Writes resume within 1.5 s in the scenario, whose stand-ins report 0.5 s after a chain's last change. A real replica
first waits for 1.3 s of silence. The separation lasts 4 s at first, and each return to a link that is still down costs
another stall. Doubling the separation each time gave four stalls in the first minute, so it triples.

## Do the scenarios bite?

We removed sixteen rules one at a time (the drift margin, withholding, waiting for the hand-back, waiting out a predecessor, the
version in a report, and so on). Fifteen made a scenario fail. The sixteenth, "without a gap", did not: the scenario's pause was so
long that another rule covered it. It now tries a shorter pause too, and fails as it should.

## Known limit

The manager recognises an old disk image by its *commit sequence*, the drive's count of commits. It saves those lazily,
128 a second, so each is saved within a second on a small cluster, and within 23 s on 2,880 busy drives. A new leader
cannot recognise an image that is younger than that. So a drive that takes a chain over
[is first checked against other replicas](rolled-back-drives.md).
