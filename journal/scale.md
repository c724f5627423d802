# 240 servers and 3,000 clients

**Problem.** Catena had run on 26 machines. We expected whatever grows as clients times servers to break: threads, buffers, handshakes. That mostly held.
What broke was the chain table, and then, on real links, nearly every timeout that we had.

## One machine

`catena lab fleet DIR --servers N --rack N/12 --clients 12.5N`: servers of 12 drives, etcd, two managers. Clients are the library, 50 to a process, each with its own connections and
table. They read three times a second and overwrite every five or ten. One run each, on 32 cores with 100 or more other runnable threads.

| Servers | Code | All clients connect | A rack dies: longest call | The manager sends |
|---|---|---|---|---|
| 24 | Before | 0.6 s | 2.2 s | 20 MiB |
| 60 | Before | 3.5 s | 2.2 s | 178 MiB |
| 120 | Before | 18.2 s | **7.5 s** | 1,097 MiB |
| 120 | After | 6.4 s | 2.8 s | 478 MiB |

A rack is in a quarter of all chains, and each changes four times before it is whole. The manager encoded those changes anew for each client, under its lock, and a stuck write
heard of its chain only with all the rest.

| Option | Verdict |
|---|---|
| No deltas: learn chains only from refusals | Not built. Placement needs to know which chains are short |
| Number the targets, and send numbers | Not built. A fifth of the bytes, by our estimate, but the numbers must survive a failover, and a stall still grows with the fleet |
| **A stuck call asks for its own chain. Deltas wait their turn at 400 MB/s, and each chain is encoded once** | Chosen. A client that waits skips the versions in between. It keeps chains encoded too: 2.1 MiB for 5.0 |

Smaller things: clients no longer ask a standby 25 times a second while it takes over; a host keeps its last lane to each server for ten minutes; a server closes its oldest idle lanes
before it runs out of descriptors; and pools end idle threads after a second, since Linux allows 32,768 by default and this takes 28,000.

**The full size**, `catena lab fleet /dev/shm/fleet --seconds 5`, on a quiet machine of 32 cores: three runs in a row of `a85b21e`, and one of `0c28fb0` with `--freeze`, in which the victims fall silent
and close nothing. The 30,720 chains were ready in 6.3 to 9.3 s. Every byte was right, and no healthy server was evicted.

| Phase | Seconds | Longest call, ms: killed | Frozen | The manager: cores | MiB sent | Most chains to a client |
|---|---|---|---|---|---|---|
| 3,000 clients connect at once | 16-21 | | | 1.9-2.1 | 5,366-5,712 | All |
| Idle | 5 | | | 0.60-0.78 | 1.5 | 0 |
| At work | 5 | 181, 58, 131 | 109 | 0.64-0.82 | 1.5 | 0 |
| A server, until it is rebuilt | 15-16 | 2,100, 1,405, 1,672 | 2,081 | 0.74-0.87 | 126-136 | 877 |
| A rack of 20, likewise | 26-33 | 2,710, 2,676, 2,640 | 2,497 | 1.2-1.3 | 2,607-3,126 | 20,174 |
| The manager's leader | 5 | 204, 50, 73 | 318 | 0.82-1.07 | 1.1-1.4 | 5,117 |

| Each | Own memory, MiB | Connections | Threads |
|---|---|---|---|
| Client | 4.0 | 215 | 3 |
| Server | 22 | 2,600-2,900 | 66 |
| Manager; meta | 124-142; 214 | 3,495; 6,250 | 9; 12 |

Nobody fetches the table again, but a rack's changes add up to two thirds of one. Our own limit of 185 s ended two of the three runs after their verdict, while the lab was being taken down.

**The first frozen run failed**, by 2 ms: a write stalled for 3.002 s. A rack's 7,700 chains take four commits after the lease, and a call waited for whichever held its chain. Clients already ask for the chains that
they are stuck on, so those now go in the first (`142d2ec`). A job that is stuck on more than a thousand chains at once would still wait for the later commits.

Three of four earlier runs had failed, on a shared machine. One had a load of 400 to 1,000 and still paid for P-384 in each of its 690,000 handshakes ([we thought that we had fixed that](large-writes.md)): calls stalled for up to 21 s,
and 43 healthy servers lost their leases. We could not make that happen again: 40 servers and 600 clients squeezed onto two cores stalled for up to 30 s, but lost no lease in four runs, two of them on the old heartbeat.
One ended at our time limit, and one ran out of threads under a limit of 27,000; a run needs up to 28,800.

## Full links

We rehearsed with 24 servers in network namespaces, each behind `tc tbf`, and then on VMs. With the link as the limit, everything is late at once, and each rule that read lateness as a fault sent
the bytes again. Rates are shares of the links' limit, one run each.

| What happened | Why | Change | Before, after |
|---|---|---|---|
| A checkpoint sent a fifth of its chunks twice | With no finished write to compare with, each lagged after 750 ms | A burst is compared with itself | 73%, 80% |
| 150 hosts with one read each left some links at 60% and queued on others | A client asks each server too seldom to know its queue | When reads take over 100 ms, a server with more readers than most turns the read away, and another copy is asked | 74%, 97%; p99.9 4.3 s, 1.5 s |
| Servers seemed silent, and their chunks were hedged | A ping queues behind data, or is dropped | The limits grow with what other pings have lately taken | 59%, 68% |
| Drives were doubted for half a second at a time, and 87% of chunks hedged | A busy core looks like a slow drive | No hedge on suspicion while pings are slow | 42%, 77%, with packets twice as large too |
| 400 hosts with two chunks each sent most of them three times | Each was alone on its host | Nor any hedge without peers | 1,202 hedges, 42 |
| Healthy servers were parted as cut off | A few losses in a row are a second of silence | A complaint waits 3 s more while parcels to several servers need resending | 1 or 2 in a run, then none at 8 or 32. [Since replaced](full-links.md#neighbours) |
| **`EIO`**, below | A silent control connection was dropped, and no handshake could finish | It is kept until another gets through | |

Giving servers less memory for writes, so that fewer flows would compete, made it worse: 56% for 73%. [A second entry](full-links.md) has what was still wrong after all these.

## Separate machines

Servers had one core, two drives on one virtual disk, and a capped link with an MTU of 18,000. Hosts were real mounts, two for each server, on 2 or 14 machines of 8 cores whose links were **not** capped.
Of the 240 servers, two shared one machine with twice the cap. Traffic went through tunnels that used the machines' own cores. Data was in the servers' memory or their hosts'. One run each, of `8503ae0` or just before it; every byte was verified.

| Servers | Link, Mbit/s | Training, GiB/s | Of the links | Accelerators busy | All reads, of the links | p99.9 | Busiest server; host machine |
|---|---|---|---|---|---|---|---|
| 8 | 200 | 0.166 | 89% | 97.6% | 98% | 3.3 s | 30%; 14% |
| 32 | 200 | 0.641 | 86% | 89.7%, at a higher demand | 94% | 3.8 s | 35%; 41% |
| 240 | 200 | 2.60 | **47%** | 50.6% | 58% | 5.6 s | 26%; 36% |
| 240 | 80 | 1.92 | 86% | 93.9% | 93% | 8.4 s | 31%; 37% |

At 200 Mbit/s all 240 links were evenly 60% used. Bare TCP streams between the same machines then carried 3.0 GiB/s in all, less than our 3.2: the network between them was the limit (a quarter of an hour later it carried 4). So we lowered the cap, which
makes the last row's links differ from the first's. As a share of its link, a server at 240 did 97% of what it did at 8. Waits are long because a sample is up to 8 MiB, and six share each link.

| Servers, at 200 Mbit/s | Checkpoint | Seconds | Of a third of the links | p99.9 of a write | Busiest server |
|---|---|---|---|---|---|
| 8 | 4 GiB | 78.0 | 83% | 7.2 s | 47% |
| 32 | 16 GiB | 78.6 | 82% | 7.1 s | 57% |
| 240 | 120 GiB | 85.4 | 75% | 10.2 s | 63% |

**Not solved.** At 240, two pairs of healthy servers were parted for a while at 200 Mbit/s, and at 80 two more pairs, and five servers lost their leases for under a second. Heartbeats share the link with data. The servers
ran without the last change in the table, which should help and which also puts control connections first in a host's own queue; that was not measured.

## A server dies in a checkpoint

240 servers at 200 Mbit/s, and 3,010 mounts asking for 3 GiB/s, about all that the network had carried. Each wrote 8 MiB of a checkpoint.

**The first run failed**, though no server died during it. The 215 mounts on each machine filled its uplink. They dropped their connections to meta as silent, could not make new ones, and were taken for dead after ten seconds; so appends to the
shared log gave `EIO`. With the first part of that change (`d27e5bd`) on the mounts, the same job ran through:

![Rates through a kill](../docs/kill-at-scale.svg)

There was no error and no wrong byte, every part was restored on another machine, no other server was evicted, and all 5,120 chains were whole 24 s after the kill, of which 10 are a set wait. Over 412 s the job made 2.51 GiB/s,
with accelerators 84% busy. [The rates](../docs/kill-at-scale.csv) are the hosts' link counters, headers and all, because our time limit ended the benchmark as it cleaned up, and its own timeline and waits were lost.
The dips come before the kill too: with one sample a step, all hosts wait for the slowest read. Most of the run went on deleting the previous checkpoint, 13 files a second from one thread over that network.

## Repeating it

With `m="scripts/machines catena CREDENTIALS DIR"`, and `tc` or the like to cap each server:

    $m control $CONTROL 240                     # on one machine
    $m storage $CONTROL $IP 2; $m gauge eth0    # on each server
    $m mounts $CONTROL 34 --write-behind-mib 32 --call-memory-mib 48 --read-ahead-mib 16    # on each of 14; 215 for the kill

    bench() { catena bench "$@" --ranks 14 --rank $RANK --rendezvous $FIRST:7100 DIR/mnt/*; }
    bench train --data 30G --shards 240 --hosts 34 --loaders 3 --batch 2 --seconds 60 --checkpoint-size 0 --append-every 10 --gibps 2.056
    bench checkpoint --checkpoint-size 120G --writers 17 --seconds 1
    bench train --data 20G --shards 80 --hosts 215 --loaders 1 --batch 1 --prefetch 4 --seconds 110 --checkpoint-every 110 \
        --checkpoint-size 24080M --append-every 10 --gibps 3
