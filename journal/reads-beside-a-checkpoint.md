# Reads beside a checkpoint

**Summary.** While a checkpoint was written, the training job's reads fell to about a third. We looked for the queue in which they wait, and tried to let them pass it in four places.
On one machine, each way gave the reads only what it took from the checkpoint, because both are limited by the same cores and memory. What helped was to make [writes cheaper](lent-writes.md): reads during a checkpoint
rose from 1.7-1.9 to 2.3-2.5 GiB/s, and the checkpoint from 2.0 to 2.2-2.3. **The aim of keeping 60% of the reads is missed.**
We later found that the *slowest* reads and appends gain far more than the checkpoint loses if hosts send fewer chunks at once. So the product has [a window that follows the reads](#a-window-that-follows-the-reads).
[The job](#the-result) now runs at 1.1 times the rate of `d3893ef7`, with 0.7 times its p99.9. **The aims were 1.5 and 0.5.**

## Where reads wait

We sampled the storage servers' threads in `/proc`, 304 times, during the job on four cores. Runnable threads outnumbered blocked ones by more than ten to one. Of the blocked ones:

| Waiting for | Reads | Writes |
|---|--:|--:|
| The device | 55 | 36 |
| The data file's inode lock, it seems: they were in ext4's `read_iter` or `write_iter`, before any I/O | 24 | 52 |

Another 63 were in `fallocate`, which takes that lock and waits for all direct I/O to the file. At the start of a burst, each write that finds no preallocated space allocates only its own 4 MiB.
A device also serves a read after the writes that it already has, which [the drive's queue](drive-queues.md) allows to be 40 ms of work. That left these candidates:

| Place | What we tried |
|---|---|
| The inode lock | *Doubling:* a write that lacks space allocates as much as the burst has used. *Large steps:* up to 256 MiB at once |
| The device | *Turns:* while a drive is being read, only one or two large writes are in `pwrite` at once |
| The scheduler | Threads have a niceness of 10 while they move a large write |
| The host | Eight chunks in flight, not 32 |

## Measurements

    testing/measure/from-drives train --gibps 100 --seconds 7 --checkpoint-every 3.2

A quiet VM with 32 AMD EPYC cores and Linux 6.18, twelve drives in memory, plain mounts. The loaders read flat out, every byte is checked, and each run has two checkpoints of 2 GiB, of which the slower is shown.
The rows ran in turn, three times. The first round also touched the VM's memory for the first time, which spoils its first rows.

| | Reads during a checkpoint, GiB/s | The checkpoint, GiB/s | p99.9, ms |
|---|---|---|---|
| `d3893ef7` | 1.97, 1.89, 1.70 | 0.75, 1.98, 2.04 | 484, 403, 350 |
| **Lent writes and cut-through** | 2.71, 2.27, 2.52 | 1.57, 2.22, 2.32 | 289, 298, 292 |
| Those, and doubling | 2.44, 1.90, 1.88 | 1.91, 2.55, 2.65 | 296, 350, 285 |
| Those, and large steps | 2.03, 2.51, 2.40 | 2.30, 2.20, 2.37 | 292, 292, 296 |
| Doubling, and two turns | 2.24, 2.10, 2.71 | 2.28, 2.25, 2.18 | 342, 306, 300 |
| Doubling, and one turn, written 1 MiB at a time | 2.59, 2.74, 2.75 | 1.86, 2.10, 2.08 | 275, 392, 258 |
| Doubling, and niceness | 2.40, 2.36, 2.67 | 2.22, 1.85, 2.22 | 300, 329, 273 |
| Doubling, and eight chunks in flight | 2.40, 2.19, 1.92 | 2.34, 2.20, 2.48 | 306, 289, 292 |
| Large steps, one turn and niceness | 2.64, 2.42, 2.56 | 2.20, 2.01, 2.31 | 244, 315, 279 |

The commit "Try four ways to let reads pass a checkpoint" has the code, and the next one removes it.

## The limit

In the last two rounds, every row with lent writes lies near one line: the reads plus twice the checkpoint come to 6.1 to 7.2 GiB/s. The line's end is the checkpoint alone, at 3.2 to 3.6 GiB/s and 7 CPU-s/GiB.
So we guessed wrongly that priority for reads would be free. Hosts, servers and loop devices share this machine, and all of them copy memory. Priority only chooses a point on the line.

Beside a checkpoint of 2.0 GiB/s, the line leaves at most 3 GiB/s for reads, or about 45% of its other end. Keeping 60% needs a checkpoint that makes 5 GiB/s alone, or one that is slower than that of 0.3.0.

## A write window on the host

An earlier prototype, whose code is lost, kept fewer chunks in flight while its host was also reading. These figures are from its notes, and we could not repeat them.

| | Reads kept | p99.9, ms | The checkpoint, GiB/s |
|---|---|---|---|
| Without the window | About 20% | 329 | 1.97 |
| With it | 46-59% | 180 | 1.58 |
| With at least five chunks in flight | | It gained less | As without |

That is the same trade. We require a checkpoint that is no slower than that of 0.3.0, which rules out the second row. The third would spend the tenth that lending has gained.
We left it out, because five chunks match that rate only at this machine's latency. Where a chunk takes 40 ms, as on busy drives, they would limit a host that reads to 0.5 GiB/s, however many drives there are.
One turn for each drive has a like flaw: a device with a long latency needs more than 1 MiB in flight.

## A second search

One build had fourteen switches. Under `from-drives train --gibps 100 --checkpoint-every 3`, each was set at random for each period of 3 s, and we fitted their effects to 102 periods.
The machine had 32 AMD EPYC cores and ran nothing else. Cells are 100 times the change in the logarithm, so -69 is a half. The last four columns are the longest of each kind in a period.

| Switch | Rate | The checkpoint's time | Mapped | Small calls | Whole | Append |
|---|--:|--:|--:|--:|--:|--:|
| **Five chunks in flight, not 32** | +2.1 | +11 | **-26** | **-53** | **-71** | **-169** |
| `SCHED_IDLE` while a thread moves a large write | +1.9 | +4 | -7 | -18 | -11 | +1 |
| One large write at a time in each drive's `pwrite` | -0.2 | +2 | -4 | -10 | -14 | -24 |
| Allocate 64 MiB at once | -0.6 | 0 | +2 | +7 | +3 | -4 |
| `O_NOATIME` on the data files | +0.9 | -3 | +1 | +1 | +14 | +6 |
| No cut-through | -0.4 | 0 | -5 | +6 | +3 | -4 |
| Nothing enters the servers' caches | +1.6 | 0 | -5 | +1 | -5 | +15 |
| Read at least a third of a run ahead | -2.3 | +7 | +5 | -12 | +1 | +10 |
| Always fetch ahead in the background | **-8.8** | +2 | +1 | +4 | +2 | -10 |
| Page faults read 1 MiB | -0.5 | +2 | -3 | +3 | +1 | -1 |
| Two of each mount's threads spin for requests | +0.4 | -1 | +10 | -8 | +3 | -11 |
| 24 receiving threads, not 6 | +0.5 | 0 | +13 | -15 | -4 | -3 |
| Time slices of 0.3 ms for reads | -1.4 | 0 | +4 | -5 | 0 | -13 |
| The machine always counts as busy | +0.1 | +4 | -6 | +1 | -2 | -7 |
| Standard error | 1.3 | 2.8 | 4 | 4 | 5 | 10 |

**Wrong guess.** A third of the cores are idle, and a FUSE request that does nothing takes about 0.3 ms, so we expected spinning to raise the rate. Nothing did, and only extra copies or hand-offs lowered it.
The tail is another matter. Three hosts had 96 chunks in flight where 15 keep this machine busy, and a sample in small calls or page faults waits behind the rest at each of its many steps.

## A window that follows the reads

A fixed five has [the flaw above](#a-write-window-on-the-host). So [the window](../crates/client/src/write/window.rs) is narrow only while the host's own reads wait a quarter longer than they did before the burst. Otherwise it doubles, after 16 reads or 0.1 s, up to 32.
A host that was not reading is not limited, and one whose writes do not disturb its reads soon is not. Shorter writes than a chunk count by their length, and sends that have taken a quarter of a second do not count.

We also considered following the writes' own latency, as TCP Vegas does. That would limit a lone writer on drives that others keep busy, where it does no harm. It was not built.

The same trial, with 78 periods. Cells are ratios to no window, and the narrower ones are the same rule scaled down:

| The narrowest window | Rate | The checkpoint's time | Mapped | Small calls | Whole | Append |
|---|--:|--:|--:|--:|--:|--:|
| **4: chosen** | 0.99 | 1.19 | 0.75 | 0.61 | 0.55 | 0.27 |
| 3 | 1.02 | 1.27 | 0.70 | 0.58 | 0.49 | 0.16 |
| 2 | 1.02 | 1.55 | 0.63 | 0.52 | 0.47 | 0.16 |

**It costs the checkpoint a fifth** on this machine, which is more than lending had gained. We took that, because the job waits for its samples and appends, and its checkpoint is written in the background.
A host whose reads become slower for another reason, in the middle of a long burst, also keeps a narrow window until the burst ends.

In that trial, reading half as far ahead changed the longest mapped sample by -15 and the longest in small calls by +13, and page faults of 256 KiB changed the former by +12.
`O_NOATIME`, keeping nothing in the hosts' caches, and replacing nothing in the servers' changed nothing that we could measure.

## The result

`testing/measure/from-drives train`, unchanged, on plain mounts. The builds ran in turn after a warm-up, on three VMs of 32 AMD EPYC cores. **Their hosts were busy:** up to 19% of a run's time was stolen, on the whole more from the new code, and the rate follows that.

| | `d3893ef7` | With the window (`f9f41cf6`) | Ratio of the medians |
|---|---|---|--:|
| GiB/s, first VM | 4.06, 3.00, 4.10, 4.39 | 4.22, 3.78, 5.31, 4.79 | 1.10 |
| Second VM | 4.48, 4.26, 4.68, 5.02 | 4.71, 4.93, 5.24, 5.28 | 1.11 |
| p99.9, ms, first VM | 312, 357, 308, 268 | 222, 277, 192, 212 | 0.70 |
| Second VM | 310, 336, 292, 246 | 207, 252, 196, 210 | 0.69 |
| **On the second VM:** p99.9 of whole samples, ms | 74, 68, 87, 70 | 29, 23, 30, 24 | 0.37 |
| Of samples in small calls | 333, 394, 325, 331 | 144, 175, 143, 150 | 0.44 |
| Of mapped samples | 331, 396, 304, 331 | 224, 273, 229, 233 | 0.70 |
| Of appends | 637, 498, 827, 588 | 112, 47, 55, 41 | 0.08 |
| Reads during the checkpoint, GiB/s | 1.92, 2.00, 2.06, 2.39 | 3.24, 2.93, 3.22, 3.09 | 1.55 |
| That checkpoint, GiB/s | 1.97, 2.07, 1.95, 1.90 | 1.83, 1.76, 1.76, 2.00 | 0.92 |
| Mapped samples alone, GiB/s | 3.5, 2.6, 2.8, 3.4 | 2.6, 3.0, 3.2, 3.0 | 0.97 |
| Small calls alone, GiB/s | 6.7, 5.6, 4.8, 7.1 | 5.1, 5.7, 6.1, 6.1 | 0.96 |
| **On the first VM:** mapped samples alone, GiB/s | 2.5, 2.8, 2.4, 4.0 | 2.6, 3.0, 2.8, 2.7 | 1.04 |
| A checkpoint of 1 GiB alone, GiB/s | 2.52, 2.56, 2.45, 2.65 | 3.06, 3.53, 3.35, 3.08 | 1.27 |
| Small files created, a second (`metadata`) | 1,129; 1,173; 1,038; 1,182 | 1,168; 1,212; 1,274; 998 | 1.03 |
| Small files read, a second | 7,218; 7,251; 6,205; 6,835 | 8,141; 7,830; 7,847; 6,329 | 1.12 |

**The third VM ran first, and its figures are worse.** There `d3893ef7` gave 5.48, 4.18 and 5.98 GiB/s with 0 to 1% stolen. The window's code gave 3.16, 6.41 and 4.58 with 19, 1 and 11% stolen, and a p99.9 of 277, 159 and 213 ms against 261, 340 and 327.
Its small calls alone gave 5.0 to 6.1 GiB/s against 7.0 to 7.3, and its mapped samples 2.8 to 3.5 against 1.9 to 3.9. So these runs cannot rule out a loss of a tenth in either. The Python package was not timed.

The ratios include all the work since `d3893ef7`. Without the window, `59ebed6e` gave 6.30 GiB/s and 263 ms against 6.10 and 283, in one run each, and cost 3.62 CPU-s/GiB against 3.83 flat out. So its bug fixes had not slowed the job measurably.

## What stands in the way

- **The rate: memory.** A byte that is read [crosses the bus ten times](memory-crossings.md), which limits these machines to 10.5 GiB/s, and whole reads alone reach 9.3 to 10.6. By the same count a checkpoint's byte crosses about 26 times. With one checkpoint and its restore in ten seconds,
  the limit is about 9.8 GiB/s. The aim is 9.2 on a quiet machine, so small calls and mappings would have to be nearly as cheap as whole reads. Alone they reach 7 and 3.5.
- **No one function is to blame.** Flat out at `59ebed6e`, 35% of the machine was idle. The mounts took 26%, the servers 17%, the benchmark 12% and the loop devices 8%. Four copies in the kernel and the two checks came to 21%, and no other function of ours reached 1%.
- **p99.9: mapped samples.** It is more than halved for each other kind. The 32 loaders are threads of one process, and on average 7.3 of them [waited for its memory map](loader-bottlenecks.md#mapped-samples), against 3.1 for a page.
  We suspect that `mmap` holds that lock while it waits for other loaders' page reads of its file, since it [drops the file's pages](mapped-reads.md#what-mmap-drops). That is not proven.

## What is left

- With hosts and servers on separate machines, they share only links and drives. Doubling and turns may be free there. We have not measured that, nor the window.
- On saturated drives, the weights of [the drive's queue](drive-queues.md#what-the-shares-cost) decide, and give reads 80%.
