# Choosing replicas, and when to ask a second one

**Summary.** A frozen server may delay a read by 250 ms at most, so a late read is *hedged*: it is also sent to a second
replica. But in an overloaded cluster every read is late, and hedging them all would double the load. So hedges come
from a budget of 2% of reads, unless the server also fails to answer a ping, which needs no drive, or the read is very
late. With one server paused, partitioned or killed, the longest read took 11 to 12 ms (one run each, one client, drives
in memory). The entry also explains how a client chooses among replicas. Later entries added
[a preferred replica for each chunk](large-reads.md#three-copies-in-the-cache-or-one), and
[limits that grow on saturated links](scale.md#full-links).

**Problem.** A frozen server may stall a read for 250 ms at most. But in an overloaded cluster every read is that late, and
hedging them all doubles the load. From the reader's seat the two look alike.

| Option | Frozen server | Every drive slow |
|---|---|---|
| Hedge after a fixed delay | Fine | Every read is sent twice |
| Hedge at a percentile, within a budget | Stalls once the budget is spent, or if the percentile is over 250 ms | Fine |
| **That, and ping a server that has gone quiet** | Known within 150 ms, and then hedged outside the budget | Pings touch no drive, so they return, and the budget holds |

The first two were ruled out by that argument, not built. A read is hedged:

- at 1.5 times the 95th percentile for its size (10 ms at least), from a budget of 2% with a burst of 16;
- freely, when its server has ignored a ping for 100 ms. The ping goes out after 50 ms of quiet, or when a hedge beats a request that was sent;
- freely, at four times that delay and half a second at least: a stalled drive in a server that is well.

Pings and TLS handshakes run in the background, because a frozen server's kernel accepts connections and then says nothing.
A ping may need a handshake too, so [the limits grow](bugs/make-test-fails-on-two-busy-cores.md) while a busy host's handshakes are slow.
Rival attempts race to the end, the second into scratch memory. Dropping the first when the second is sent would save that
copy, but throws away progress just when the cluster is short of it.

## Choosing

The cost of a replica is the work ahead of the read (this client's bytes in progress, and the queue that the server last
reported), times its slowness. Speeds within a factor of two count as equal, and equals take turns; otherwise noise becomes
an uneven spread. Since then, a chunk that is not hot has been given [a home](large-reads.md), which is preferred so that
it is cached only once.

**What failed.** A drive that a client avoids cannot show that it has recovered, so the client's record of its slowness
decays. At first the decay took longer the more seconds the drive had needed *for each MiB*. A small read that lost to
its hedge by 10 ms then looked like a drive of a few MiB/s, which was avoided for over ten seconds. We noticed because
the test suite, which waits for recovered servers to be used again, was slow. Now the decay depends on the *time that
was lost*, which is what another try would cost, and the suite went from 17.5 s to 7.9 s.

**The spread was still uneven on real servers**, by their own counters. Six fresh clients read one clean 64 KiB chunk 3,000
times (`cargo test -p catena --test chains spread`), on a machine at a load of 20 to 40. Each row adds to those above it, and
gives the least-used replica's share in the worst of six runs; 33% is even.

| Change | All cores | Two cores |
|---|---|---|
| None | 0% | 0% |
| (Tried alone, and dropped: forget reported queues sooner. That was the first guess) | 0% | 0% |
| A request that lost while still shaking hands is not held against the drive | 0% | 0% |
| A read counts as no slower than the one before it, so one hiccup is ignored | 22% | 1% |
| Nor does a lost handshake get the server probed | 30% | 23% |
| A reported queue fades in the time that it takes to drain, with no 2 ms floor (twelve runs) | 31% | 14% |

Guessing stopped at the fourth row: a trace of one client's choices showed the cause. On busy cores the first handshake takes
over 10 ms, so it was hedged; the losers were probed; each probe needed another handshake; and the client had finished before
they ended. What skew remains on two cores is probably right: a server starved of CPU twice in a row is avoided for half a second,
and these runs last less than that. So the test now reads 120,000 times, within the same bounds: 33% and 31%.

The longer test was checked by taking fixes out, on two cores at a load of about 90. Without the third, fourth and fifth rows it
fails (least-used replica 13% and 22%). Without only the two about handshakes it passes, three times in three, so no test guards
those. Forty rounds of 3,000 reads by new clients missed them too, and caught the rest less clearly (26% and 24%), so that was dropped.

## Measured

`catena lab up DIR --chains-only` (6 servers of 2 drives, on tmpfs), then
`cargo run --release -p catena-chunk-client --example stalls -- CREDENTIALS MANAGER SECONDS READERS WRITERS`. One client, 1 MiB
chunks, one run each, on a machine at a load of about 30.

| Fault in one server; 4 readers, 1 writer | Longest read | Longest write |
|---|---|---|
| `pause` | 12 ms | 2,086 ms |
| `cut` | 11 ms | 2,075 ms; and 1,084 ms once, a second after `heal` |
| `kill` | 12 ms | 2,072 ms |

Writes wait out the 2 s lease and little more: a writer whose head is silent asks the manager for changes every 75 ms.

| `--drive-mibps 100`; 32 readers | MiB/s | Of the drives' sum | Longest read in each second |
|---|---|---|---|
| Healthy | 1,136-1,196 | 95-100% | 41-106 ms |
| One drive slowed to 10 MiB/s | 1,090-1,100 | 98-99% | 47-103 ms |

That run sent 23 hedges for about 20,000 reads, 16 of them in its first second. The drive was back in full use within a second
of recovering. A single busy client knows every queue exactly; many light ones must rely on reported queues, which [turned out not to be enough](scale.md#full-links).
That entry also has what changed in the limits above.
