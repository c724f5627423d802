# A slow disk

**Summary.** A write needs all three replicas, so one drive at a tenth of its speed made a whole checkpoint take 9.84
times as long. Now the manager compares each drive's busy time per byte with its peers', and clients send new chunks to
other drives as soon as one is suspected. A drive that test writes confirm as slow is removed from its chains until it
recovers. In three runs on 24 throttled drives in memory, a checkpoint took 1.08 to 1.12 times as long with one slow
drive, and 1.22 to 1.26 with three. On real disks the first version raised dozens of false alarms, until we limited the
writes queued at each device. The detection has since become part of
[one mechanism for drives and links](faulty-parts.md), and that limit part of [each drive's queue](drive-queues.md).

**Problem.** A write is acknowledged by all three members, so one slow drive limits every chain that it is in, and a
checkpoint that is striped over all chains runs at that drive's speed. Acknowledging at two of three would break the
first promise.

Three terms recur below. *Demotion* removes a slow drive from its chains. *Late binding* records a new chunk's chain
only after the chunk is written, so that the client can change its choice. *Hedging* sends a late request to a second
place as well.

`testing/measure/slow-disks` repeats the measurements: 12 servers of 2 drives at 50 MiB/s, on tmpfs, 2 mounts. Each trial starts a fresh
lab, measures it healthy, slows random drives to a tenth without warning, and measures again. Every byte is restored and checked. The
machine was at a load of 60 to 180 on 32 cores, but the throttle was the limit: a healthy 2 GiB checkpoint takes 5.3 to 5.8 s, which
is 89 to 97% of a third of the drives' bandwidth.

## The options

The first three rows are one run each; `50d4934` has the switches for the first two (`CATENA_WITHOUT=late-binding,hedged-reads,demotion`).
Checkpoint columns are its time over the healthy one's. "Short" is `--mibps 100 --checkpoint-mib 1024`, 1.4 s when healthy.

| | One slow | Three slow | One stalled | Short, one slow | Main job: rate, p99.9 |
|---|---|---|---|---|---|
| Plain CRAQ: fixed stripes | 9.84 | 10.23 | not run: it cannot end | 9.54 | 10%, 27 times |
| Demotion alone, by write latency | 1.01 | 4.79 | 1.00 | 2.24 | 72%, 4.7 times |
| That, with late binding by each client's own timing, and hedged reads | 1.07 | 1.31 | 1.08 | not run | 65%, 3.3 times |
| **Late binding on the manager's word, and demotion by probes** | 1.07 1.10 1.09 | 1.16 1.23 1.20 | 1.04 1.10 1.11 | 1.07 1.13 1.08 | 93 to 101%, 1.1 to 1.8 times (six runs) |
| **The same today**, with the write window (below) at 40 ms | 1.12 1.08 1.09 | 1.24 1.26 1.22 | 1.09 1.07 1.12 | not rerun | 96, 95, 100%; 1.39, 1.12, 1.56 times |

Short checkpoints with three slow drives took 1.23 to 1.26 times as long, and with one stalled 1.02 to 1.13.

Demotion alone looks best in two columns, but that is misleading. It needs three seconds to act, which buffering hides
only if the checkpoint is long. It then writes an eighth of the chunks with two copies, which is less work. With three
copies, losing one drive of 24 makes a checkpoint take at least 1.04 times as long, and losing three 1.14 times.

Hedging wrote 0.0% extra in healthy checkpoints (0.8% in one of the last nine), and 1 to 2% with a slow drive (4 to 5% with three). Within 5 s of the drives'
recovery and the checkpoint's deletion, every chain was whole and every drive held 0 bytes, so the losers are collected.

## Who notices

**A client cannot notice soon enough.** Behind a checkpoint's queues a healthy write takes about a second, so three
times the median is three seconds. And a late write does not show which of its three drives was slow. Clients still
hedge late writes, as a fallback that needs no manager.

**Write latency does not show it either**, although the first demotion used that. Latency is mostly time in the queue,
and with every drive equally overloaded that rule demoted two.

**We chose service time**: a drive's busy time for each byte that it moves, which queuing does not change. The manager
adds up how far each drive falls behind an imaginary drive that is three times slower than the median. When the lag
exceeds the time for three chunks, the drive is *suspected*. In a small cluster, clients with waiting writes learn that
within 75 ms. They send those chunks elsewhere at once, and place new ones on other drives. A false suspicion costs a
few chunks.

**Demotion is decided by probes**, because a drive that clients avoid gets no writes, and clients' writes differ too
much to compare. In a probe the drive writes and syncs 4 MiB of free space, and so do three peers, chosen in rotation. A
service time of four times the peers' for 2.5 s demotes the drive. Three good probes bring it back, and it needs twice
as many after each relapse. This replaced a timer of 30 s, which kept a recovered drive out for 23 to 25 s, and
readmitted a drive that was still slow. At the time, `catena status` said: `laggard: it moves 5.0 MiB/s, where its peers
move 48.2 MiB/s; demoted until it recovers`.

| Overwrites, 32 writers: % of the healthy rate in second | 1 | 2 | 3 | 4 | 5 | 10 | Worst of 11 to 20 |
|---|---|---|---|---|---|---|---|
| Plain CRAQ, 1 MiB | 71 | 27 | 9 | 8 | 7 | 18 | 8 |
| Today, 1 MiB, worst of three runs | 47 | 23 | 1 | 7 | 72 | 92 | 85 |
| Today, 64 KiB, worst of three runs | 30 | 3 | 9 | 28 | 82 | 105 | 85 |

The machine's load went from 50 to over 800 and back during the 64 KiB runs, which is why they pass 100. An earlier run fell to 67 for one second, as the
lab began to rebuild the missing copies. A recovered drive was trusted again in 2 to 3 s. With all drives overloaded, and then all ten times slower, none was suspected or demoted, in three runs today and four
before.

## Real disks proved it wrong

On 24 virtual machines of one core and one disk each, in 12 failure domains, capped at 30 MiB/s from outside; two more ran
`catena bench checkpoint --checkpoint-size 2G --writers 4 --ranks 2`. The disks allow 8.5 s. These are *healthy* checkpoints, two runs each:

| Each row adds to the one above | Seconds | Extra bytes | |
|---|---|---|---|
| As it passed in the lab | 14.0, 12.0 | 40%, 18% | Dozens of false suspicions; busy servers evicted as partitioned |
| Count bytes once synced; suspect a drive only past three times the peers' worst lag; no `fallocate` under a replica's lock | 13.4, 12.5 | 18%, 7% | Healthy drives still finished nothing for 3 s |
| Give the device only 200 ms of writes at a time, the *write window* (now part of [the drive's queue](drive-queues.md)) | 10.5, 9.5 | 10%, 1% | A disk that has been idle absorbs a burst, which opened the window too far |
| The window at most doubles in a round | **9.2, 9.7** | **0, 0** | No drive was suspected |

The lab's throttle ends writes one by one. A real disk ends them together, at a sync, and a sync is several requests that each wait
behind the whole queue. The window has since been narrowed to 40 ms (`2e0ba30`); this page's figures are for 200 unless they say "today". With it:

| On those machines | Healthy just before | With the fault | Ratio |
|---|---|---|---|
| One disk capped at 3 MiB/s | 9.69, 9.10, 9.23 s | 9.75, 9.65, 9.90 s | 1.01, 1.06, 1.07 |
| Three such | 9.27 s | 11.03 s | 1.19 |
| One frozen with `fsfreeze` | 9.43, 9.21 s | 9.58, 9.83 s | 1.02, 1.07 |

**What the window costs.** Unthrottled, on a quiet machine's one disk (6 servers, 4 mounts, 2 GiB, three runs each), the median
checkpoint was 1.69 s with it and without, and each run's longest fell from 15 to 17 s to between 2.6 and 7.2. Under the main job in the
throttled lab, reads now overtake a checkpoint's queue: read p99.9 fell from 970 to about 570 ms, and the checkpoint rose from 2.0 to 2.6 s.

## Reads

Sending each read to its chunk's preferred replica (`c191c8b`) took the main job with a slow drive from 95% of its
healthy throughput to 84 to 91%, and its p99.9 to 2.2 to 4.3 times the healthy one. A drive that has just turned slow
sends no answers from which a client could learn that, and the client's last measurement of it fades, so reads piled up
there for 3.6 s. Now the time for which a drive has not answered counts as its service time. That left p99.9 at 1.0 to
2.35 times in six runs. We then hedged each read by the latency percentile of reads of its own size, leaving smaller
reads out. That gave the figures in the first table, which are only a little below the limit of 2.

## A starved server

Beside four spinning processes for each core, a healthy drive was [once demoted](separate-machines.md#a-saturated-processor). We could not make that
happen again, but the cause was plain in 64 probes under the same load: they took 3 to 443 ms, and the kernel's account of the thread
(`/proc/thread-self/schedstat`) put most of that down to waiting for a processor, as in 109 ms of 114 or 211 of 443. So twice that wait is subtracted from the suspected drive's probe, since the threads ahead of it at the drive wait too.
Nothing is subtracted from its peers' probes, which errs on the side of keeping the drive.

Giving no verdicts while a server is starved was rejected: on a small, busy machine a drive that is really slow would stay for ever. With that correction,
`testing/measure/slow-disks one-slow` gave 1.09, 1.07 and 1.10 at a load of over 100. Drives are still suspected, and a probe clears them in about 0.2 s.

## Checked

`catena-test chaos DIR --faults slow,kill --on storage --ignore-stalls`, seeds 1 and 2: 590,000 calls, 47 faults, no violation; today, seed 3:
128,000 calls, 17 faults, none. `testing/measure/slow-disks killed --checkpoint-mib 1024` kills a server while a checkpoint is being hedged around a slow
drive. In three runs every byte was restored, and 3 s after the recovery no copy was left. The
simulator slows drives and answers probes; 20,000 seeds pass, with 780 slow members evicted. It found that a suspected drive with fewer than
two peers left could never be cleared. It also [races new chunks](simulator.md#files-late-binding-and-shared-fetches) over its chains.

## Wrong guesses, and limits

- The servers' write budgets were expected to clog behind a stalled drive. A stall cost no more than a slow drive, so they were left alone.
- A drive that is less than three times slower is not suspected, and only the clients' hedging keeps it from slowing a
  checkpoint.
- Only writes make the manager suspect a drive. Under reads alone each client avoids the drive for itself, and `status`
  says nothing.
- The manager keeps its suspicions only in memory. After a failover a demoted drive rejoins, and must be caught again.
- Clients of a large cluster ask for news less often, about once a second from 20,000 chains. That was not measured.
