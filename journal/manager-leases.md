# Taking a server out of its chains safely, and in under three seconds

**Summary.** A replica may serve reads until its server's lease ends, so the manager must be sure that the lease has
ended before it removes the replica from its chain. That has to hold despite restarts, delayed heartbeats, one-way
partitions and the manager's own pauses, and take under 3 s. The manager computes each chain's next membership from its
stored record and the latest heartbeats, so a new leader has no half-finished procedure to resume. A restarted server
proves that it is the newer process by quoting its predecessor's identifier, which saves waiting for the 2 s lease. In
three runs with six servers and no data, the cluster was fully replicated again 0.83 to 0.85 s after a restart. The rule
for two servers that cannot reach each other has since become part of
[one mechanism for drives and links](faulty-parts.md).

**Problem.** A replica may serve until its lease ends, so the manager must know that it has ended before it publishes a
chain without it. Servers restart, heartbeats are delayed, commits are slow, and the fault may be the manager's own.

Figures marked *scenario* are in simulated time, from `cargo test -p catena-manager`. Its stand-in servers have clocks 5%
slow, and every commit is checked against the leases that they believe they hold.

## No procedures, only states

A restart touches some 400 chains and a dead rack 7,700, more than one commit should carry. A list of steps to resume after a
failover would be a second thing to get right. Instead each place in a chain (a *seat*) names the *life* of the target that
took it. One small record admits a restart, and thereby marks all of the target's seats as stale, or for an old disk as void.
A chain's next version is a function of its record and the latest reports. Batches can be cut anywhere, and a new leader
simply looks at every chain.

## Which process is the later one

Incarnations are random, so they have no order. Suppose that B starts, sends one heartbeat and dies, C starts and is admitted,
and then B's heartbeat arrives. It looks like a restart with an old disk: C would be evicted while it holds a lease, and
a chain with C as its last member would be lost.

| Option | Verdict |
|---|---|
| Remember retired incarnations | The first idea. It misses B, which was never seen |
| Admit a newcomer only once the incumbent's lease is out | Every restart stalls writes for 2 s, and B still wins if C is paused |
| Order by wall clock, or by a counter on disk | Clocks step, and an old disk has an old counter |
| **The newcomer must quote the incumbent's incarnation** | Chosen. One more round trip |

Only a process alive after C started can quote C. If it also has C's address and one of C's drives, both exclusive, C is dead
and nothing needs waiting for. With real processes (`lab kill`, `lab start`, then timing `lab wait`; six servers, empty chains,
etcd, a debug build on a busy machine) the cluster was whole again in 0.85, 0.84 and 0.83 s. After `lab wipe` there is no
shared drive, the old lease is waited out, and it took 2.6 s.

## A server that cannot hear

With a one-way cut, heartbeats arrive and grants do not. The server has no lease and serves nothing, yet looks healthy: in the
scenario, counting every heartbeat as a sign of life left writes stalled and all 128 chains reported whole. Detecting it and
*then* letting the lease run out would add the two waits. So a heartbeat that acknowledges no newer grant is not a sign of life,
and is granted only what is left of the lease. It is evicted as soon as a dead one is. A healthy server that loses one answer
gets one shorter lease.

## Suspecting oneself

Three rules, each of which a scenario fails without:

- Silence counts only while the manager is listening. A gap in its own activity counts for at most 250 ms.
- When more than half of the servers, or in a large fleet more than a quarter, are silent together, the verdict takes 5 s, not 2.1.
  A cap on evictions was rejected: a server without a lease serves nothing either way, so refusing to evict four dead of six only
  keeps the other two from working.
- After an outage, the first server back may evict nobody for one lease. Otherwise, once a cut-off manager is
  reconnected, whichever server reaches it first would take all its chains alone.

## Failing together

If A, B and C lose power and A is back first, B and C still look alive. Letting A leave is safe, but if B and C never return, the
chain is lost though A holds everything. So the others must have been heard *since* A's restart, and while any member is neither
heard nor dead, its chain waits. Writes are stalled by that member anyway.

## Two servers that cannot reach each other

A complaint counts after 0.3 s during which both ends sent heartbeats without a gap. The pair is then parted in every chain at
once; chain by chain, one call could meet the stall several times. The end at odds with more servers leaves. With one complaint
alone nothing tells them apart, and either rule lets a bad server displace one good one until a second complaint arrives. We remove
the accused, since the accuser has at least received a write. Writes resume within 1.5 s in the scenario, whose stand-ins
complain 0.5 s after a chain's last change; a real replica first waits out 1.3 s of silence. Each return to a link that is
still cut costs another stall: doubling a 4 s separation gave four in the first minute, so it triples.

## Do the scenarios bite?

We removed sixteen rules one at a time (the drift margin, withholding, waiting for the hand-back, waiting out a predecessor, the
version in a report, and so on). Fifteen made a scenario fail. The sixteenth, "without a gap", did not: the scenario's pause was so
long that another rule covered it. It now tries a shorter pause too, and fails as it should.

## Known limit

Marks reach the store lazily, 128 a second: within a second on a small cluster, and 23 s on 2,880 busy drives. A new leader cannot
recognise a disk image younger than that as old. So the drive that takes a chain over [is not taken at its word](rolled-back-drives.md).
