# 240 servers and 3,000 clients

**Summary.** This entry takes Catena from 26 machines to its target of 240 servers and 3,000 clients, first on one
machine and then on VMs with capped links. Sending every change of the chain table to every client was the first limit:
a dead rack stalled calls for 7.5 s at 120 servers. A stalled call now asks for its own chain first, and at full size a
dead rack stalled calls for 2.6 to 2.7 s (three runs). On saturated links, nearly every timeout then mistook delay for
failure and sent the data again, and each had to change. With links of 80 Mbit/s, data in memory and the 240 servers
sharing 32 machines, training used 88.9% of the servers' bandwidth, against 91.5% with 8 servers (one run each). Appends
during a checkpoint waited up to 182 s, which [a later entry](appends-on-full-links.md) addresses.

These runs predate the bug fixes. The run at full size [has not passed since](../docs/limits.md#scale).

**Problem.** Catena had run on 26 machines. We expected whatever grows as clients times servers to break: threads, buffers, handshakes. That mostly held.
What broke was the chain table, and then, on real links, nearly every timeout that we had.

## One machine

`catena-test fleet DIR --servers N --rack N/12 --clients 12.5N`: servers of 12 drives, etcd, two managers. Clients are the library, 50 to a process, each with its own connections and
table. They read three times a second and overwrite every five or ten. One run each, on 32 cores with 100 or more other runnable threads.

| Servers | Code | All clients connect | A rack dies: longest call | The manager sends |
|---|---|---|---|---|
| 24 | Before | 0.6 s | 2.2 s | 20 MiB |
| 60 | Before | 3.5 s | 2.2 s | 178 MiB |
| 120 | Before | 18.2 s | **7.5 s** | 1,097 MiB |
| 120 | After | 6.4 s | 2.8 s | 478 MiB |

A rack has a member in a quarter of all chains, and each of those changes four times before it is fully replicated
again. The manager encoded those changes anew for each client, under its lock. A stalled write learned its chain's new
membership only together with all the other changes.

| Option | Verdict |
|---|---|
| No deltas: learn chains only from refusals | Not built. Placement needs to know which chains are short |
| Number the targets, and send numbers | Not built. A fifth of the bytes, by our estimate, but the numbers must survive a failover, and a stall still grows with the fleet |
| **A stuck call asks for its own chain. Deltas wait their turn at 400 MB/s, and each chain is encoded once** | Chosen. A client that waits skips the versions in between. It keeps chains encoded too: 2.1 MiB for 5.0 |

Smaller things: clients no longer ask a standby 25 times a second while it takes over; a host keeps its last lane to each server for ten minutes; a server closes its oldest idle lanes
before it runs out of descriptors; and pools end idle threads after a second, since Linux allows 32,768 by default and this takes 28,000.

**The full size**, `catena-test fleet /dev/shm/fleet --seconds 5`, on a quiet machine of 32 cores: three runs in a row of `a85b21e`, and one of `0c28fb0` with `--freeze`, in which the victims fall silent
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
| A checkpoint sent a fifth of its chunks twice | With no finished write to compare with, each counted as late after 750 ms, and was hedged to another chain | The writes of a burst are compared with each other | 73%, 80% |
| 150 hosts with one read each left some links at 60% and queued on others | A client asks each server too seldom to know its queue | When reads take over 100 ms, a server with more readers than most refuses the read, and the client asks another replica | 74%, 97%; p99.9 4.3 s, 1.5 s |
| Servers seemed silent, and their chunks were hedged | A ping queues behind data, or is dropped | The timeouts grow with the latency of other recent pings | 59%, 68% |
| Drives were suspected of being slow for half a second at a time, and 87% of chunks were hedged | A busy core looks like a slow drive | While pings are slow, a suspected drive causes no hedge | 42%, 77%, with packets twice as large too |
| 400 hosts with two chunks each sent most of them three times | Each write was alone on its host | While pings are slow, a write with no others to compare with is not hedged either | 1,202 hedges, 42 |
| Healthy pairs of servers were separated as if partitioned | A few lost packets in a row make a second of silence | A server waits 3 s longer before it reports a neighbour, if it is resending data to several servers | 1 or 2 in a run, then none at 8 or 32. [Since replaced](full-links.md#neighbours) |
| **`EIO`**, below | A silent control connection was dropped, and no handshake could finish | The connection is kept until a new one is established | |

Giving servers less memory for writes, so that fewer flows would compete, made it worse: 56% for 73%. [A second entry](full-links.md) has what was still wrong after all these.

## Separate machines

Every server and every host, a real mount, had a link of 80 Mbit/s each way (`tc tbf`, 100 ms of queue, MTU 18,000); only the machine of the manager, meta and etcd had none. There were two hosts for each
server, 32 to a machine of 8 cores. At 8 and 32, each server had a machine of 4 cores to itself. **The 240 shared 32 such machines**, each behind its own link, because we could not get 256 that day.
Traffic went through tunnels that used the machines' own cores, and data was in the servers' memory or their hosts'. One run each, of `1977129`. Every byte was verified, and no healthy server was evicted or parted.

| Servers | Seconds | Training, GiB/s | Of the servers' links | Accelerators busy | All reads, of the links | p99.9 | Busiest machine: of servers; of hosts |
|---|---|---|---|---|---|---|---|
| 8 | 150 | 0.068 | 91.5% | 99.1% | 98% | 4.7 s | 5%; 10% |
| 32 | 150 | 0.270 | 90.5% | 97.8% | 97% | 5.0 s | 5%; 18% |
| 240 | 150 | 1.99 | 88.9% | 96.7% | 95% | 5.4 s | 17%; 22% |
| 240 | 60 | 1.87 | **83.7%** | 90.6% | 94% | 5.6 s | 20%; 21% |

With 240 servers, each delivered 97% of the throughput that it did with 8. The 60 s run came first, and we lengthened
the others because of it. The links were equally full in both, but hosts start with nothing read ahead and end with up
to 16 s of read-ahead, which does not count as training. Latencies are high because a sample is up to 8 MiB, and six
samples share each link.

| Servers | Checkpoint | Seconds | Of a third of the links | p99.9 of a write | Restore, of the links | Busiest machine: of servers; of hosts |
|---|---|---|---|---|---|---|
| 8 | 2 GiB | 87.6 | 92% | 38 s | 78% | 12%; 5% |
| 32 | 8 GiB | 97.4 | 83% | 39 s | 73% | 11%; 10% |
| 240 | 60 GiB | 105.4 | 76% | 44 s | 72% | 45%; 11% |

### With a machine of one core for each server

Here the servers' links were capped outside the machines, where a full one drops up to a tenth of its packets. These are earlier runs, of code that changed between them.

| Servers | Link, Mbit/s | Hosts' links | Code | Training for 60 s, of the links | p99.9 | Checkpoint, of a third |
|---|---|---|---|---|---|---|
| 8 | 80 | Alike | `c034f1e` to `f8b2b37` | 86, 89, 90% | 7.4-8.4 s | [67 to 75%](full-links.md#a-collapse) |
| 32 | 80 | Alike | `995095b`, `443b7b4` | 86, 86% | 7.8, 8.7 s | [55, then 75%](full-links.md#a-collapse) |
| 240, on 239 machines | 80 | Not capped | `8503ae0` | 86% | 8.4 s | |
| 8 | 200 | Not capped | `8503ae0` | 89% | 3.3 s | 83% |
| 32 | 200 | Not capped | `8503ae0` | 86%, with accelerators 89.7% busy | 3.8 s | 82% |
| 240, on 239 machines | 200 | Not capped | `8503ae0` | **47%** | 5.6 s | 75% |

In the last row all 240 links were evenly 60% used. Bare TCP streams between the same machines then carried 3.0 GiB/s in all, less than our 3.2: the network between them was the limit. That is why we went down to 80 Mbit/s.
In those runs at 240, five healthy servers lost their leases for a moment and four pairs were parted, which led to [the next entry](full-links.md). Its changes have met links that drop so much only at 8 and 32 servers.

## A server dies in a checkpoint

The same 240 servers on 32 machines, and 3,000 mounts on 15, each behind its own link, asking for 92% of what the servers' links carry. Each wrote 8 MiB of a checkpoint.

![Rates through a kill](../docs/kill-at-scale.svg)

There was no error and no wrong byte, and each part was restored through another host than wrote it. No other server was evicted or parted. All 5,120 chains were whole 67 s after the kill, of which 10 are a set wait, and the checkpoint was
published after 122 s. Over 191 s the job made 1.63 GiB/s, with accelerators 79% busy; p99.9 of a read was 19.6 s. The busiest machine was the manager's, at 56%.

In [the rates](../docs/kill-at-scale.csv), the fall comes with the checkpoint, whose copies share the servers' links, and the kill hardly shows. The later spikes are whole samples finishing in step. Hosts sent 31 GiB for a checkpoint of 23.

**Not solved: appends.** Each host appended to one log every ten seconds. Half took under 0.2 s, but the slowest waited 182 s, and 146 s in a rehearsal with 400 hosts. Without a checkpoint the slowest took 2.6 s at 240, and 11 s on the links that drop more.
We suspect that meta's batches, once they are over 128 KiB, queue for memory behind the checkpoint's chunks, each of which waits most of a minute on such links. [We have since confirmed and changed that](appends-on-full-links.md).

**An earlier attempt gave `EIO`**, though no server died during it. The 215 mounts on each machine filled its uplink. They dropped their connections to meta as silent, could not make new ones, and were taken for dead after ten seconds. `d27e5bd` keeps
such a connection until another gets through. Another attempt ended before it measured anything, because the benchmark had more shards open than its 20,000 descriptors allowed.

## Repeating it

`testing/measure/full-links` does all of this on one machine, as far as its cores go. On several, with `m="testing/measure/machines catena CREDENTIALS DIR"`:

    $m control $CONTROL 240                     # on one machine
    $m storage $CONTROL $IP 2; $m gauge eth0    # on each server, whose link `tc` or the like has capped
    LINK_MBIT=80 $m mounts $CONTROL 32 --write-behind-mib 32 --call-memory-mib 48 --read-ahead-mib 16    # on each of 15; 200 for the kill

    bench() { catena bench "$@" --ranks 15 --rank $RANK --rendezvous $FIRST:7300 DIR/mnt/*; }
    bench train --data 15G --shards 240 --hosts 32 --loaders 3 --batch 2 --seconds 150 --checkpoint-size 0 --append-every 10 --gibps 2.056
    bench checkpoint --checkpoint-size 60G --writers 32 --seconds 1
    bench train --data 7680M --shards 80 --hosts 200 --loaders 1 --batch 1 --prefetch 4 --seconds 90 --checkpoint-every 90 \
        --checkpoint-size 24000M --append-every 10 --gibps 2.056

Servers that share a machine take `LINK_MBIT` too, and addresses of their own, which we forwarded to ports of their machine. In the last run, each host deleted its own part of the warm-up's checkpoint, which one thread would take minutes over.
