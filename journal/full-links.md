# A link that is full is not a link that is cut

**Summary.** When every link was saturated, the manager mistook packet loss for failure: it evicted healthy servers, and
treated pairs of healthy servers as partitioned. Slow transfers also timed out and restarted, which added to the load.
Now a late heartbeat is repeated on a second connection, the limits on silence grow with the measured delay, and a
sender gives up only when nothing moves. With links of 80 Mbit/s on one machine, the old code separated 47 healthy pairs
in two and a half minutes, and the new code none. On 32 VMs a checkpoint rose from 55% to 75% of what the links allow
(one run each). The longer wait before declaring a partition has since been replaced by
[comparing a suspect link with its peers](faulty-parts.md).

**Problem.** With every link full at [240 servers](scale.md), five healthy servers lost their leases for a moment, and four pairs were parted as if they could not reach each other.
That was rare enough to need hundreds of machines, so we first made it common on one:

    testing/measure/full-links 24 48 80 train --data 512M --shards 24 --hosts 48 --loaders 3 --batch 2 --seconds 30 \
        --checkpoint-size 768M --checkpoint-every 60 --append-every 10 --gibps 0.2      # with LINK_MTU=18000

It puts each server and each mount behind a link of 80 Mbit/s. The old code parted **47 pairs** in two and a half minutes; `c034f1e`, beside it, none. Then we went to 8 and 32 VMs,
whose capped links drop 8 to 10% of a server's heartbeats, and found more. Each row below is one run.

## Leases

All five servers had come back 2.15 to 2.5 s after they were last heard. TCP doubles its wait at each loss, and 0.3 + 0.6 + 1.2 s is a lease. Our own rule made it worse: an answer
that took over 400 ms was thrown away, though it held most of a lease, and the next heartbeat then looked like one from [a server that cannot hear](manager-leases.md#a-server-that-cannot-hear).

| Option | Verdict |
|---|---|
| A longer lease | No. Every real failure would stall writes for that much longer |
| Heartbeats over UDP | Not built. It needs its own authentication, and a grant can be larger than a packet |
| Take late answers, and have the kernel resend at even intervals (`TCP_THIN_LINEAR_TIMEOUTS`) | Not enough: two of 40 servers were evicted in six minutes, at the same moment |
| **Also send a late heartbeat on a second connection** (`wire/src/control/race.rs`) | Chosen. No healthy server was evicted in the 20 minutes that followed, on the same 40 |

With all that follows, 240 servers and up to 3,000 hosts then ran for 20 minutes with none evicted or parted, though on links that drop less. A lease is timed from the request that won. The manager has two connections from each server, in place of one.

## Neighbours

A server reports to the manager when a neighbour is silent, and the manager then separates (*parts*) the pair. A server
used to delay such reports if it was itself resending data. That misses a link that is full of reads, and any congestion
at the neighbour's end. Now each heartbeat says how long recent heartbeats took, which covers queues, losses and a busy
processor at once. The slower the heartbeats at either end, the longer a silence must last before the manager acts.

| The figure, and the further wait | Pairs parted on 40 VMs |
|---|---|
| A plain mean; 32 times its excess over 15 ms, up to 5 s | 2 in 6 minutes |
| It rises fast and falls slowly | 4 in 6 minutes, three of them with the server that had collapsed, below |
| **The same; 100 times its excess over 30 ms, up to 15 s** | None in three checkpoints. One in the run with 400 hosts asking for more than the links had |

The price: on a full link, a real cut between just two servers stalls their shared chains' overwrites for up to 17 s, where it was 5. A dead, frozen or wholly cut-off server still costs its 2 s lease,
and with quick heartbeats nothing changes. [Trials](faulty-parts.md) have since replaced the long wait, and such a cut costs about 4 s.

## A collapse

With two checkpoint writers for each server in place of one, the rate *fell*. One server of 32 received 10 MB/s for 190 s, four times what it stored, while the rest waited for it.
A receiver dropped a transfer after one silent second, and a sender after 15 s in all. Forty transfers that share 10 MB/s take 16 s each, so each was sent again, and made the next one late.

| Checkpoint, as a share of a third of the links | 8 servers | 32 servers |
|---|---|---|
| Before | 67% | 55% |
| A sender gives up only when nothing moves; a receiver's limits grow with its heartbeats' delay (`storage/src/congestion.rs`) | 72% | 75% |
| A slow parcel is not sent again for a "missing" that its receipt overtook | 75% | |

We found the third row from the link counters, which still showed 1.17 to 1.27 bytes received for each one stored. The restores that followed showed another waste: 3.3 bytes fetched for each one read,
because a reader that had waited for two seconds counted as idle, and what had been read ahead for it was thrown away.

**A wrong guess.** Some writes still took a minute, and we suspected TCP's doubling on lanes. Even resending and a 2 s ceiling on every socket changed nothing on one machine (87.9, 86.0 and 88.6 s for a checkpoint,
against 85.2 and 87.4), so we left it out. Those links drop far less than the VMs' did, and it was not tried there.
