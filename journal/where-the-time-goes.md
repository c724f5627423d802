# Where the main job's time goes

**State.** These runs used builds that led to commit `900dbf0b`. `catena bench phases`, the gauge and the table of `testing/measure/machines`, and the extensions of leases are only in that commit.

**Summary.** This entry times each phase of the main job on 497 VMs, beside the least time that 240 servers' links allow. With 500 mounts the
job took 1.5 times that limit. With 3,000 it took 1.9 times, **but only without its shared log: with the log it failed in both of two runs**, because meta was overloaded.
While the job read, the links were mostly full, so what is lost is bytes that are sent and not used: up to a half more, much of it by hedges. A checkpoint also waits for its
busiest server, and training for its slowest machine. With 500 mounts, no byte was wrong and no call failed through the loss of a server, a rack, the manager's leader and all power.
The links were a thousandth of the target's, and each figure is from one run.

## The question

One machine cannot answer this, because its memory bus caps the job, and all its processes share one set of cores and one disk.
With real mounts on separate machines, more hosts than servers, and links of a known rate: how far is each phase of the main job from
what the servers' links allow, at 240 servers as at 12? Who finishes last, and why? What breaks first under more load, and under faults?

## The machines, and the limit

Full size is 240 servers and 3,000 hosts. **We were given at most 500 machines**, so each server had its own, and the hosts were real mounts, 2 or 12 to a machine.

| | |
|---|---|
| Servers | 240 VMs of one core, in 12 racks, with two drives on one virtual disk. Each link was capped at 100 Mbit/s each way |
| Hosts | 250 VMs of two cores (the first had four), not capped. The job ran under `catena run` |
| etcd, managers, meta | Three VMs of eight cores, shared. From the second run of 3,000 mounts, two managers and two meta servers had four more |
| Data | 47 GiB, and checkpoints of as much. Neither servers nor mounts had a cache, and the servers' disks read every byte. What the hypervisor cached is unknown |
| The bare network | Linux 7.3, MTU 9,000. Plain TCP filled all 240 capped links, and carried 1,390 Mbit/s from each without the cap. A round trip took 3 ms when idle, and 47 ms with the links full |

Traffic passes through tunnels that use the VMs' own cores, and hypervisors stole from 3% to over 50% of a machine's time.
The first packet between two VMs took 30 ms, and so may one after a pause. The gauges' probes, one to each server every ten seconds, kept the job from paying that.

**The limit** is the servers' links, 3.0 GB/s in all, since their cores and disks had room. A read crosses them once. A write arrives three times, and leaves twice.
The accelerators asked for 99% of the links, so that the limit is theirs too. A training phase is a fixed number of steps, from empty queues until the last step can start.

## The table

Seconds, unless marked. The shares are of the servers' time until 90% of the hosts had finished. A machine computes, sends and reads at once,
so it counts as waiting only for what its busiest resource left idle, in each two seconds. A link is over 100% when the cap drops packets.

| Phase | Took | Limit | Times | 50% done | 90% | All | A call: median, p99 | Computing (in Catena) | Sending | Receiving | On disk | Waiting | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|--:|--:|--:|--:|--:|---|
| **500 mounts**, `7827733c` | **356** | **237** | **1.50** | | | | | | | | | | |
| Train, 167 GiB | 92.0 | 59.6 | 1.54 | 71.4 | 73.4 | 75.2 | 3.4, 9.7 | 37% (3%) | 99% | 1% | 2% | 6% | A slower machine: one, with 39% of its time stolen, was last in all ten stalled steps |
| Checkpoint, 47 GiB | 90.0 | 50.3 | 1.79 | 68.6 | 78.3 | 89.8 | 0.014, 0.096 | 49% (8%) | 51% | 72% | 2% | 21% | More work: one server received 1.40 times the mean |
| Restore | 27.5 | 16.8 | 1.64 | 22.3 | 24.6 | 27.4 | 0.7, 3.3 | 29% (2%) | 69% | 0% | 1% | 31% | More work: one server sent 1.32 times the mean |
| Train beside a checkpoint | 120.5 | 93.3 | 1.29 | 104.0 | 106.1 | 110.6 | 4.8, 14.6 | 55% (9%) | 104% | 52% | 3% | 3% | Slower machines: 17% stolen, against 4% |
| (That checkpoint) | 113.4 | 50.3 | 2.25 | 101.9 | 106.8 | 113.2 | 0.008, 0.048 | | | | | | Its limit leaves out the reads |
| Restore | 25.6 | 16.8 | 1.53 | 21.7 | 23.9 | 25.6 | 0.7, 3.4 | 29% (2%) | 71% | 0% | 1% | 29% | More work: 1.34 times |
| **3,000 mounts, no log**, `baf2b830` | **249** | **128** | **1.94** | | | | | | | | | | |
| Train, 171 GiB | 105.0 | 61.2 | 1.71 | 86.9 | 90.0 | 92.8 | 5.4, 14.6 | 38% (4%) | 103% | 1% | 1% | 4% | Slower machines, 22% stolen against 6%, and 1.12 times the bytes |
| Checkpoint, 47 GiB | 115.1 | 50.3 | **2.29** | 80.8 | 95.0 | 114.3 | 0.12, 0.24 | 53% (10%) | 51% | 73% | 2% | 20% | More work: 1.31 times |
| Restore | 28.6 | 16.8 | 1.71 | 24.4 | 26.2 | 28.5 | 5.7, 12.8 | 38% (3%) | 103% | 1% | 1% | 6% | More work: 1.14 times |
| **3,000 mounts, with the log** | Failed | | | | | | | | | | | | [A fault of ours](#what-broke) |

A host has finished training when it has read its last sample. The accelerators were 78% busy in both runs, and 55% beside the checkpoint.
Calls are slow because a sample is up to 8 MiB, and eight or twelve share each link. A checkpoint's writes only fill a buffer, and its time is in `fsync`.
Each of the 500 hosts appended to one log every second, and four machines followed it: the median append took 0.45 s, and p99 8.4 s. Writing the data set took 93.5 s, or 1.86 times its limit.

**The hosts waited for the storage servers' links**, and hardly at all for meta, apart from the appends:

| Until 90% were done | Hosts computing (in the mounts) | Loaders' time in reads | The mounts' time, by call | A server's answer to a read, s | Bare round trip, ms | Probes lost | Cores: meta, manager, etcd |
|---|--:|--:|---|--:|--:|--:|---|
| 500: train | 21% (6%) | 98% | Reads 79%, appends 21% | 0.55 | 40 | 3% | 0.7, 0.9, 0.4 |
| 500: checkpoint | 14% (5%) | | Syncs 98% | | 34 | 2% | 0.6, 1.2, 0.4 |
| 500: restore | 16% (3%) | 100% | Reads 94%, lookups 5% | 1.9 | 23 | 1% | 0.6, 0.9, 0.4 |
| 3,000: train | 29% (13%) | 88% | Reads 97%, lookups 2% | 0.89 | 45 | 5% | 0.9, 1.0, 0.5 |
| 3,000: checkpoint | 25% (14%) | | Syncs 99% | | 31 | 2% | 0.8, 1.6, 0.5 |
| 3,000: restore | 28% (12%) | 98% | Reads 100% | 4.7 | 47 | 7% | 0.8, 1.1, 0.5 |

## Does the rate grow with the servers?

Nearly, but it misses the aims of 90% of the links for training and 85% of what three copies allow. The runs with 12 servers had the same work for each server, or half the checkpoint
with 144 mounts. They used `977d2b6c`, on plain mounts. Each cell is the share of the limit's rate, and then the bytes that servers sent (or, for a checkpoint, received) for each byte of the job.

| Servers, mounts | Train | Checkpoint | Restore |
|---|---|---|---|
| 12, 24 | 75%; 1.22 | 70%; 3.44 | 94%; 1.07 |
| 240, 500 | 65%; 1.23 | 56%; 3.38 | 61%; 1.04 |
| 12, 144 | 59%; 1.52 | 54%; 4.10 | 61%; 1.60 |
| 240, 3,000 | 58%; 1.53 | 44%; 4.25 | 58%; 1.63 |

We expected the number of servers to matter most. For the waste, only the number of hosts on each server does. [Earlier runs](scale.md#separate-machines) trained at 89% of the links, but they read whole samples and did not count the first batch.

## What stands in the way

Only the checkpoint of 3,000 hosts is beyond twice its limit. Nothing below has been tried; the order is that of the gain.

1. **A log of 3,000 writers overloads meta.** See below.
2. **Hedges on full links.** With 3,000 mounts, 14% of training's reads and 47% of the restore's were hedged, against 3% and 6% with 500. Hosts sent 1.49 bytes for each byte of the checkpoint,
   which we put down to hedged writes, although no metric counts them. Each host has [a budget of its own](hedged-reads.md), which starts with two reads, and here a host restores only four chunks. The budget
   needs to know that the links are full. Without the extra copies, that checkpoint's links would need 50 s and not 71.
3. **Uneven placement.** The busiest server received 1.24 to 1.40 times the mean, against 1.05 among 12 servers, and after 90% the links were 2 to 8% busy. The extra copies and this
   account for 93 of the 115 s, and 79 of the 90. A server gets only 150 chunks of such a checkpoint, and each host places its own without knowing of the others. At the target's 45,000 chunks for each, chance would matter less.
4. **Bytes that are read ahead and not used.** With 12 servers and one kind of loader at a time, servers sent 1.08 for each byte of a buffered read, 1.18 for small calls and 1.31 for mappings.
   Whole direct reads ran first on new mounts, and gave 1.22, with 12% hedged.
5. **A restore keeps too little in flight.** With two readers for each server, a third of the links' time was idle. With two for each of 12 servers none was.
6. **Lock step with a slow machine**, which only a deeper queue or a better machine cures.

## Pushing it

**Without the caps**, with 500 mounts, nothing broke. Training reached 16.4 GiB/s, which is 2.4 times the time of plain TCP, with a median read of 0.26 s and p99 of 1.1 s.
Servers and hosts were half idle: nine hosts held up 48 of 71 steps, and three machines that had lost 37 to 51% of their time caused three quarters of the stalls.
A checkpoint made 2.3 GiB/s and a restore 12.7. The checkpoint is 5.6 times its limit, and we did not find out why. Servers were 59% busy, four fifths of it outside Catena's process, and a rebalance was ending.

### What broke

With 3,000 mounts, each appending to the log every ten seconds, training did not finish.

| Run | What happened |
|---|---|
| `7827733c`, with etcd, managers and meta on the same three machines | Their tunnels saturated. In a minute the manager's leader handed over four times and meta's twice, and each handover brought 3,000 new connections to the next machine. Meta expired live hosts, whose appends gave **`EIO`**, and that ended the job |
| `baf2b830`, with each on its own machines | No leader changed, but [meta's one thread for the volume was 100% busy](bugs/log-of-thousands-of-hosts-overloads-meta.md). Reads stopped for half a minute at a time. We ended the run after three minutes |
| The same, with one append in all | The run in the table |

We first blamed the tunnels, which the second run disproved. In both, [the requests to extend leases overloaded six servers](overloaded-referees.md), which the manager then took for dead or faulty.
Each time, the cluster began to heal by itself once the job had stopped, and no byte was wrong. Two mounts [failed a page read of a finished file](bugs/loader-gets-sigbus-in-an-outage-of-meta.md), which has since been fixed.

Three things happened unprompted, and failed no call. One server was evicted three times, while 86 to 92% of its time was stolen. Meta's leader handed over once as 3,000 mounts started.
And in the first checkpoint of 500 mounts, the shared control machines answered late for a moment, so that every server warned of its lease. None was evicted.

### Faults

`baf2b830`, with 500 mounts that read samples of 256 KiB to 1 MiB at 1.0 GiB/s, and appended every second. They wrote a checkpoint of 12 GiB in the first 47 s, and restored it at the end.
**No call failed, and every byte of the samples, the log and the checkpoint was right.** The accelerators were 91% busy over the 157 s. These links are too slow to test the limit of 3 s on stalls.

| At, s | Fault | Longest read, s | Longest append, s | The accelerators stalled, s |
|--:|---|--:|--:|--:|
| 5-15 | None, with the checkpoint | 4.1 | 3.1 | 0.4 |
| 18 | A server is killed | 4.1 | 5.5 | 1.1 |
| 48 | So is the rest of its rack of 20 | 2.2 | 2.3 | 0 |
| 58 | The rack's copies are rebuilt | 3.3 | 4.0 | 0 |
| 78 | The manager's leader is killed | 2.9 | 2.5 | 0 |
| 103 | All servers, etcd, the managers and meta lose power, and their unsynced writes. The last starts again 12.4 s later | 15.4 | 15.6 | 10.5 |

The kernels did not reboot, so we deleted `/run/catena-storage` as a reboot would. A similar plan passed with 12 servers and 144 mounts. There the rack was cut off and the dead server was in another,
and appends once waited 15 s while both were down. That fits a chain with one copy, and was not traced. No fault was tried with 3,000 mounts.

The 47 GiB checkpoint of 500 mounts took 93 s at `baf2b830`, which [forwards writes as they arrive](lent-writes.md), against 90 s before. Half of the hosts took 80 s and not 69, and they sent 1.48 bytes for each, not 1.18.
Their mounts were newer, so the two runs do not tell the code's effect from that. Begun during a repair, it took 140 s.

## Repeating it

With `m="testing/measure/machines catena CREDENTIALS DIR"`, and lists of addresses with commas between:

    $m store $IP $ETCD                  # or, on other machines:
    $m manager $IP 240 $ETCD
    $m meta $IP $ETCD $MANAGERS
    $m gauge control-$N $IP eth0
    $m storage $MANAGERS $IP 2 --domain rack-$((N / 20)) --cache-mib 0 --drive-gib 3; $m gauge server-$N $IP eth0
    $m mounts $MANAGERS 2 --cache-mib 0; $m gauge host-$RANK $IP eth0 SERVER_IP...
    catena run -- catena bench phases --ranks 250 --rank $RANK --rendezvous $FIRST:7300 --hosts 2 --record record \
        --keep NAME --data 48000M --shards 500 --checkpoint-size 48000M --gibps 2.76 --seconds 60 --append-every 1 DIR/mnt/*

For 3,000 hosts, give 12 mounts and `--hosts 12 --loaders 1 --batch 1 --prefetch 4 --reopen --phases train,checkpoint,restore`, with `--append-every 10`, or 1000000 for no log.
Then copy every machine's `DIR/log/*.gauge` into one directory, and run `testing/measure/machines table record GAUGES 100`.
