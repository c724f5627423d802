# Hot chunks that are being rewritten

**Summary.** When 500 readers read a few popular chunks that were also being rewritten, the writers kept only 3 to 9% of
their throughput. We had expected CRAQ's version queries to overload the tail replica, but the writes were simply
queuing behind reads at the drives. Now servers keep such chunks in memory, the readers on one host share a fetch, and
readers copy one at a time so that writers get a processor. In three runs on one machine with throttled drives, writers
kept 53 to 81% of their throughput, against an aim of 50%. Readers kept 85 to 100% of theirs, except that 4 MiB reads
through mounts kept 74 to 75% and missed the aim of 80%. The server's [own cache](server-cache.md) has since replaced
each drive's memory for hot chunks, and the rest of this design stands.

500 readers pick among 64 chunks by Zipf 0.99, while 4 writers rewrite them, by the same law, as fast as they can.
There are 12 servers of 2 throttled drives on tmpfs. The aims: reads keep 80% of their rate with the writers idle,
writers keep half of theirs, tails send at most 40% of the bytes, and queries less than double from 50 readers to 500.

`testing/measure/hot-chunks` measures all four, on 8 mounts (`catena bench hot --strict`) and with 500 separate chunk clients.
Every read is checked to be whole and fresh. The variants below are switches in 7b44d5c, removed by the next commit.

## The failure was not the tail

We expected version queries to melt the tail. One run each, on a busy machine, bound by the drives:
`CATENA_WITHOUT=MEMORY,SHARE CATENA_WITH=EACH|ACK testing/measure/hot-chunks --mibps 20`.

| A dirty read | Who, size | Reads/s | Writes/s | Writers keep | Tails' bytes | Queries/s, 50 and 500 readers |
|---|---|---|---|---|---|---|
| sends its own query (plain CRAQ) | mounts, 64 KiB | 3,293 | 20 | **3%** | 26% | 178, 326 |
| | clients, 64 KiB | 3,210 | 27 | **4%** | 30% | 115, 48 |
| | mounts, 4 MiB | 21 | 1 | **6%** | 40% | 1, 9 |
| joins a batch | mounts, 64 KiB | 2,858 | 43 | **6%** | 36% | 249, 301 |
| | clients, 64 KiB | 2,925 | 33 | **6%** | 39% | 132, 79 |
| | mounts, 4 MiB | 39 | 1 | **9%** | 35% | 1, 5 |
| waits for the acknowledgement | mounts, 64 KiB | 3,756 | 36 | **6%** | 29% | none |
| | clients, 64 KiB | 2,709 | 24 | **4%** | 34% | none |
| | mounts, 4 MiB | 34 | 1 | **4%** | 36% | none |

The writers starve whatever the protocol. A chunk is dirty only while its commit travels, so few reads are dirty. But
the readers collect at the three drives of the hottest chunk, and each write queues behind all of them.

A fair queue at the drive cannot meet the aims either, and was not built. A lone writer of the hottest chunk fills its
drives, so if it keeps half of them, readers who need the same drives keep half. Reads must not cost the drive at all.

## What was built

**A drive keeps hot chunks in memory** (`chunks/src/hot.rs`, 96 MiB at most). A chunk is hot if, within 10 s, it was read
twice and its file was overwritten on that drive. A new version is kept as it is written. What is missing is loaded by
one reader at a time, so a write finds at most one such read ahead of it. Bytes are kept by address: versions share
what they have in common, and the chain alone still decides which version a read gets.

**A mount's readers share fetches** (`chunk-client/src/read/coalesce/mod.rs`, 128 MiB at most). For each range of a shared file
one fetch is out at a time, and it serves those who were waiting when it began. It names the version that the mount
already has, so bytes cross the network once for each version. Every read still costs an answer from a replica.

Neither copies from a file that nobody is writing, nor what is read once. Such a read pays one look in a hash table.

The throttle charges for page-cache hits, which flatters the first of these. A real drive would read each version once
at each replica, since writes go around the page cache, and not once for each reader. That was not measured.

One run each on a quiet machine of 32 cores, shared by readers and servers: `testing/measure/hot-chunks --seconds 6`.

| | Reads/s, 64 KiB | Servers send, MiB/s | Writers keep | Reads/s, 4 MiB | Servers send, MiB/s | Writers keep |
|---|---|---|---|---|---|---|
| Memory at the drive (`CATENA_WITHOUT=SHARE`) | 93,257 | 5,864 | 19% | 1,442 | 7,339 | 33% |
| and shared fetches (`CATENA_WITHOUT=VALIDATE`) | 107,203 | 5,232 | 34% | 1,440 | 6,107 | 40% |
| and "is my version current?" | 128,808 | 309 | 39% | 1,212 | 2,685 | 47% |

The same readers get 6,000-8,000 and about 100 a second from the drives. Phases of 1.5 s are too short for the 4 MiB reads,
which spend most of that loading; and the MiB/s include the phase's overrun.

Only at this speed do the three ways to answer a dirty read differ (500 clients, 64 KiB, the same conditions):

| A dirty read | Reads/s | Dirty reads/s | Queries/s, 50 and 500 readers | Writers keep |
|---|---|---|---|---|
| sends its own query | 128,347 | 3,034 | 4,609, 3,037 | 39% |
| joins a batch | 124,844 | 2,066 | 1,753, 773 | 35% |
| waits for the acknowledgement | 141,743 | 2,966 | none | 52% |

Waiting alone was best in this one run. Batches stay all the same: without a query, a slow drive further down the chain
would stall a chunk's readers for as long as it stalls the writer. That is reasoned, not measured.

Tails sent 23-46% of the bytes in these runs. Chunks of middling rank were read at their *home* replica, and with 64 of
them it is luck how many homes are tails. A range of a shared file that is read again now has no home.

## Then the processors

With no drive to hold them back, 500 readers fill the machine, and each step of a write waits for a processor. Giving
the servers 12 cores of their own (`--server-cores 12`) was the wrong guess: with separate clients it made the servers
the bottleneck, and writers kept 4%. So **readers take turns** to send hot bytes, one at a time for each drive, and a
write never takes that turn. In that set-up, back to back on a busy machine, writers went from 14% to 80%, and reads
from 91,787 to 65,450 a second.

## What the writers still waited for

That left the writers 37, 45, 49 and 61% in the four rows below. We read each thread's time on a processor, and in the queue for one,
from `/proc/PID/task/*/schedstat` while both ran.

**On mounts, a processor, at every wake-up.** A 64 KiB write is a relay of threads that takes 2.5 ms alone, and took 8.1 ms. Each wake-up
in a mount or a server waited 80 to 250 µs. On the busy machine the benchmark itself had 430 threads runnable, and its writer
waited behind them. Readers that never pause pile up at the slowest stage, so that stage has to be one that no write passes through.

| Mounts, 64 KiB; quiet machine, one run each | Reads/s | Writes/s | Writers keep | A wake-up in a mount waits |
|---|---|---|---|---|
| As it was | 122,758 | 494 | 30% | 250 µs |
| The servers' lane, disk and sending threads at nice -15 | 121,444 | 498 | 35% | not taken |
| The benchmark's readers at nice 19 (`1d28a37`, `--nice-readers`) | 103,425 | 583 | 43% | 256 µs |
| Readers sleep while the host has over 1.5 runnable threads a core (`e9ced32`, `CATENA_ADMIT=1.5`) | 45,605 | 946 | 65% | 53 µs |
| **A mount's readers take turns to copy** | 65,133 | 936 | 58% | 80 µs |

Niceness does little, probably because the kernel schedules each process of the lab as a group of its own. Admission by the run queue
counts other programs' threads too: on the busy machine it cut reads from 53,962 to 8,494 a second. A turn needs no signal. It passes only when
the next reader has been woken, so it slows by itself as the queues grow. **It costs nearly half of the small reads on this one machine**,
for twice the writes. Whole-chunk reads hardly notice it.

**The last row's 61% was an illusion.** Those writers made 8 to 22 writes a second even *alone*, where the drives allow 34; we think that the drives
were still serving the readers of the phase before. A drive kept a file in memory only once it had seen an overwrite itself, and by then a crowd
could be in its queue. Now a read says when its range is hot in a shared file, and the writers alone are timed twice, the better counting.

## Where it stands

`testing/measure/hot-chunks --seconds 8` (64 KiB) and `--seconds 12` (4 MiB): 50 MiB/s drives, and 32 cores for everything. Three runs each on the
quiet machine. Reads are compared with the readers alone before the writers start and just after they stop, whichever is higher.

| | Reads/s | Reads keep, % | Writes/s | Writers keep, % | Tails' bytes, % | Queries, 500 readers over 50 |
|---|---|---|---|---|---|---|
| mounts, 64 KiB | 66,132-71,905 | 93, 100, 102 | 946-1,044 | 68, 66, 59 | 29-32 | 0.7-0.8 |
| clients, 64 KiB | 56,101-63,303 | 83, 92, 85 | 954-1,036 | 68, 65, 70 | 33-34 | 0.7-0.8 |
| mounts, 4 MiB | 2,268-2,442 | 82, **77**, **just under 80** | 19-21 | 56, 58, 62 | 33-35 | 0.5-0.8 |
| clients, 4 MiB | 2,336-2,606 | 94, 95, 91 | 17-19 | **49**, 56, **48** | 32-35 | 0.3-0.7 |

**Each whole-chunk row misses in two runs of three, by up to three points.** On mounts, rewriting makes 3.4 GiB/s cross the network that
otherwise would not, and the same processors pay for it. The 500 separate clients share one process with the writers.

After writes [lost some of their hand-overs](checkpoint-cost.md), `testing/measure/hot-chunks --seconds 12` at `7d01a3c` gave this. Writers now keep their half everywhere, and one row's readers miss by more.

| | Reads keep, % | Writers keep, % | Tails, % |
|---|---|---|---|
| mounts, 64 KiB | 97, 100, 98 | 77, 70, 69 | 29-32 |
| clients, 64 KiB | 89, 85, 90 | 79, 77, 81 | 34-35 |
| mounts, 4 MiB | **75, 74, 74** | 54, 61, 54 | 28-33 |
| clients, 4 MiB | 89, 93, 95 | 70, 74, 53 | 32-35 |

Before that, the busy machine, at a load of 20 to 130, was worse for separate clients:

| | Reads keep, % | Writers keep, % |
|---|---|---|
| mounts, 64 KiB | 81, 85, 83 | 53, 77, 61 |
| clients, 64 KiB | **76, 79, 70** | 70, 68, **43** |
| mounts, 4 MiB | 85, 88, **79** | 66, 65, 68 |
| clients, 4 MiB | 83 to 103 | **9 to 47** in six runs, and 68 in one; **25 to 30** with readers at nice 19 |

In one of those last runs queries just doubled, from 34 to 68 a second. Separate machines would settle these rows, and have not been tried.

Also open:
- With only the 4 hottest chunks rewritten (`--rewritten 4 --server-cores 12`, before turns), clients' reads kept 234% of
  before and 75% of after, and writers 46%.
- A write still waits its turn behind readers of *other* files on its drive.
- Only a read that lies within one chunk is shared, and only with reads of exactly the same range.

`testing/measure/hot-chunks --kill` kills three servers in turn, each in the middle of a run: no read was torn or stale in any of
the four rows. [The simulator](simulator.md#files-late-binding-and-shared-fetches) runs the rules for sharing and revalidating.
