# Hot chunks that are being rewritten

500 readers pick among 64 chunks by Zipf 0.99, while 4 writers rewrite them, by the same law, as fast as they can.
There are 12 servers of 2 throttled drives on tmpfs. The aims: reads keep 80% of their rate with the writers idle,
writers keep half of theirs, tails send at most 40% of the bytes, and queries less than double from 50 readers to 500.

`scripts/hot-chunks` measures all four, on 8 mounts (`catena bench hot --strict`) and with 500 separate chunk clients.
Every read is checked to be whole and fresh. The variants below are switches in 7b44d5c, removed by the next commit.

## The failure was not the tail

We expected version queries to melt the tail. One run each, on a busy machine, bound by the drives:
`CATENA_WITHOUT=MEMORY,SHARE CATENA_WITH=EACH|ACK scripts/hot-chunks --mibps 20`.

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

**A mount's readers share fetches** (`chunk-client/src/read/crowd.rs`, 128 MiB at most). For each range of a shared file
one fetch is out at a time, and it serves those who were waiting when it began. It names the version that the mount
already has, so bytes cross the network once for each version. Every read still costs an answer from a replica.

Neither copies from a file that nobody is writing, nor what is read once. Such a read pays one look in a hash table.

The throttle charges for page-cache hits, which flatters the first of these. A real drive would read each version once
at each replica, since writes go around the page cache, and not once for each reader. That was not measured.

One run each on a quiet machine of 32 cores, shared by readers and servers: `scripts/hot-chunks --seconds 6`.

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

## Where it stands

`scripts/hot-chunks --seconds 8` (64 KiB) and `--seconds 20` (4 MiB): 50 MiB/s drives, and 32 cores for everything. One
run each on the quiet machine. Reads are compared with the readers alone *before* the writers start, when the drives
serve them, and just *after* the writers stop, when memory still does. The script demands 80% of the higher.

| | Reads/s | Of before, of after | Writes/s | Writers keep | Tails' bytes | Queries/s, 50 and 500 |
|---|---|---|---|---|---|---|
| mounts, 64 KiB | 124,494 | 1,815%, 93% | 517 | **37%** | 34% | 1,264, 810 |
| mounts, 4 MiB | 2,484 | 1,576%, 84% | 16 | **45%** | 35% | 55, 25 |
| clients, 64 KiB | 42,818 | 489%, 95% | 672 | **49%** | 31% | 1,372, 991 |
| clients, 4 MiB | 1,954 | 3,582%, 81% | 10 | 61% | 33% | 22, 12 |

**Writers miss their half in three rows.** On the busy machine the same code gave them 45% and 50%, 56%, and 68% in
those rows; and separate clients' reads fell to 73% (4 MiB) and 78% (64 KiB) of *after*. The likely cause is that the
writers share saturated processors with the readers. Separate machines would show whether that is so.

Also open:
- With separate clients, the writers alone were sometimes far too slow (they "kept" 244% and 1,416%), and at 4 MiB they
  always were: 16 a second or fewer, against 35 on mounts. Perhaps the drives were still serving abandoned reads of the
  phase before. The last row's 61% is therefore flattering.
- With only the 4 hottest chunks rewritten (`--rewritten 4 --server-cores 12`, before turns), clients' reads kept 234% of
  before and 75% of after, and writers 46%.
- A write still waits its turn behind readers of *other* files on its drive.
- Only a read that lies within one chunk is shared, and only with reads of exactly the same range.

`scripts/hot-chunks --kill` kills three servers in turn, each in the middle of a run: no read was torn or stale in any of
the four rows. [The simulator](simulator.md#files-late-binding-and-shared-fetches) runs the rules for sharing and revalidating.
