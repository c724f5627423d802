# Placing 30,000 chains, and keeping them whole, on a fraction of a core

**Summary.** The manager places about 30,000 replica chains on 2,880 drives and repairs them, and must do so on less
than one core without delaying heartbeats. One greedy rule places every replica: of 48 sampled drives, take the least
loaded in a failure domain that the chain does not yet use. Sampling formed the chains in 2.1 s of CPU where a full
search took 65 s, and both gave every drive 31 to 33 chains. The manager's planning used 7.2% of a core when idle and
12.3% when a rack died, after which writes resumed in 2.40 s. These are single runs with simulated servers, and without
TLS or etcd. [Resync](resync.md) has since refined the choice of drives, and added the rebalancing of chain heads that
this entry lists as not done.

**Problem.** 2,880 drives send 2,400 heartbeats a second. The manager must idle below one core, spread a dead drive's repair over
the fleet, and never keep a heartbeat waiting for long, though one lock guards all of its state.

Figures are from `cargo test --release -p catena-manager full_size -- --ignored --nocapture`: 240 stand-in servers of 12 drives in
racks of 20, 30,720 chains, 10 ms commits, one run each on a busy machine. They time the planner alone, without TLS, encoding or etcd.

## Where a copy goes

A placement function such as CRUSH saves storing a table, but we need the table anyway, for versions. So one greedy rule serves new
chains, spares and moves: the target with the fewest chains for its size, in a failure domain that the chain lacks.

| Candidates looked at | CPU to form | Longest call | Chains on a target | Heads | Tails |
|---|---|---|---|---|---|
| All 2,880 | 65 s | 721 ms | 31-33 | 10-12 | 9-13 |
| **48, by hash** | 2.1 s | 27 ms | 31-33 | 9-12 | 9-12 |
| 8 | 0.9 s | 17 ms | 31-33 | 9-12 | 9-12 |

The spreads were read 2 s after forming, so they include any rebalancing in that time. A full search buys nothing. We expected 8 to be
visibly worse, and it is not. We keep 48 because a small cluster is then searched whole, and because rebalancing has to *find* the
one new server among 240.

## What is looked at, and when

A heartbeat touches only its own server. A death, a restart or a report puts the chains concerned on a watch list, which is reviewed
every 10 ms. Everything else is left to a sweep of 1,024 chains every 100 ms, which doubles as a net under the watch list.

| | Share of a core | Longest call | Writes resume after |
|---|---|---|---|
| Idle | 7.2% | 6 ms | |
| A server dies | 7.7% | 8 ms | 2.12 s |
| A rack dies | 12.3% | 17 ms | 2.40 s (2.45 with batches half the size) |
| After a failover | 10.5% | 20 ms | |

`status` takes 29 ms, and a new leader builds its state in 99 ms. Each record is one key in the store. We had planned a log of packed
records to get under etcd's 128 operations a transaction, and dropped it once the store offered 4,096.

## Who joins

A former member needs only what it missed, so a chain waits for it, unless the chain cannot take writes. A drive in a wiped one's slot
is filled at once. A target copies, and is copied from, for at most four chains at a time; moves stop at two, which is all the priority
that repairs need. Chains under 8 MiB, and members back within 5 s, run 32 at a time, and former members skip the background pass (both since [refined](resync.md)): a stopped lab of six
servers and empty chains was up and whole in 1.9 s (`catena lab up`, with etcd, debug build).

Two mistakes. A returning member could not displace a slow spare, because that spare's own join filled the source's quota: two of a
possible eight joins started. And making new chains as soon as the fleet had doubled would have evened out the *counts* with empty
chains while all the data stayed put, so new chains now wait until rebalancing is over.

## Laggards

At most one drive in eight is demoted, and no chain drops below two copies. [A slow disk](slow-disks.md) says how one is found.

## Not done

A member that rejoins becomes the tail, and nothing rotates heads back, so a server that has restarted is the tail of all its chains.
Balance is by chains for each byte of capacity, not by bytes stored.
