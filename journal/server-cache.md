# Reading around the page cache, and the server's own cache

**Summary.** A training corpus is far larger than memory, so nearly every byte comes from a drive, and the page cache
allocated, indexed and evicted each one in 4 KiB pages. On twelve fast drives and a Zen 5 VM, that held Catena to half
of what the machine can do. Now the server reads into huge pages with `O_DIRECT` and lends them to the socket with
`vmsplice`, so its processor never touches the bytes; the client's acknowledgement (a *receipt* below) tells it when to
reuse the pages. Each server also has a cache of its own, which admits a block only if it is read more often than the
block that it would replace. With nine bytes in ten coming from loop devices in memory, 48 readers got 10.7 to
11.4 GiB/s in three runs on a Zen 3 VM, whose ceiling is 10.5 to 11.5, and the servers spent 0.52 CPU-seconds per GiB
instead of 0.94. In one run on a busy Zen 5 VM, throughput rose from 10.1 to 15.8 GiB/s, at 0.20 CPU-seconds.

This design replaces `sendfile`, the [memory for hot chunks](hot-chunks.md) and the
[buffered writes of new data](new-data.md).

The *ceiling* is a C program that does the least that a networked FUSE file system can do for such a read: no replicas, no metadata, one
`O_DIRECT` read, one `vmsplice` and one checksum. The drives are ext4 on loop devices in memory, as in `testing/measure/from-drives`.

## When may a lent page be reused?

A socket that has borrowed a page reads it until the peer has the bytes, and `vmsplice` never says when that is.

| Option | Verdict |
|---|---|
| Copy into the socket | Kept as the fallback. It makes the server touch every byte |
| `MSG_ZEROCOPY`, which does report completion | Not built. The kernel copies anyway when the peer is on the same machine, so we could not have measured it |
| Wait until TCP has acknowledged the bytes | Wrong for a peer on the same machine, whose receive queue still holds our pages after the acknowledgement |
| Reuse at the connection's next request, as the ceiling does | Not built. With 3,000 hosts, each connection is idle most of the time and would hold a buffer |
| **The client sends a receipt; without one in a second, the server unmaps the pages** | Chosen. It costs one small message for each answer of 128 KiB or more |

Unmapping is always safe: the kernel keeps the pages unchanged until the socket drops them, and the server gets fresh ones. So a hedged,
abandoned or frozen read costs a page fault, and an idle connection holds nothing. A cached block that was lent without a receipt stays in
the cache, and gives up its pages when it is evicted. What a frozen peer's socket still holds is bounded by that socket's send buffer.

Each drive has 96 MiB of lendable buffers. When slow clients hold all of them, further readers do not wait: each copies through 128 KiB of
its own. A reader takes its buffer only when the drive's queue lets it in, so the readers that wait for a hung drive hold none.

A client that sent its receipt early would see whatever the pages hold next. So the server lends only to clients that may read every volume,
and copies for those with [limited credentials](limited-credentials.md). With `--encrypt-bulk` it always copies. Nothing uses io_uring, and
where a file system refuses `O_DIRECT` the same code reads through the page cache.

Our first test of a paused reader passed even with the protection removed. The pool of buffers is a stack, so one busy reader kept getting
its own buffer back and never reached the paused reader's. The test now holds eight buffers at once.

## One request to the device, or several?

On a quiet drive a read goes in steps of 1 MiB, and the client receives one step while the device reads the next. When the drive already has
two reads, each piece is one request: other reads fill the gaps, and steps would only make all of them finish late. On drives in memory
the choice hardly matters. One run each, on a 32-core Zen 3 VM:

| | 48 readers, GiB/s | Servers, CPU-s/GiB |
|---|---|---|
| Always one request | 9.9 | 0.51 |
| **Steps on a quiet drive only** | 10.4, 10.8 | 0.55, 0.52 |
| Always 1 MiB | 10.1 | 0.56 |
| Always 512 KiB | 10.4 | 0.65 |

## The cache

| Question | Choice | Why not otherwise |
|---|---|---|
| A library? | No | The usual ones put every miss in a probation area first. Here that is a copy of every cold byte, which is the cost that we set out to remove. We decide before copying |
| The unit | A 32 KiB block | Whole chunks would waste most of the cache on a job whose popular records are small |
| The key | The address on the drive | Versions share unchanged blocks, and an entry goes when its space is freed. A key of chunk and checksum would be stale for records that end in their own CRC, since those all have one checksum |
| Frequency | A count-min sketch, by chunk and block | It outlives a version, so a hot chunk's next version is cached as it is written |
| The victim | The next colder block, in address order | No list has to be updated on a hit, and the blocks of one read leave together |
| Admission | A quarter more reads than the victim, plus two | Under uniform reads, 8% of reads then cause a copy |
| New data | Cached at its home if there is free room, and evicted by any reader until it has been read | A data set that fits is served from memory, and a checkpoint evicts nothing |

Readers of a block that is being admitted wait for that one read, as they did in the page cache. Bytes are checked before they are cached.
A client that reports bad bytes makes the server drop that chunk from the cache and check the drive.

The policy alone comes within 2 points of the best fixed choice, and within 3 soon after popularity has moved (`cache/tests.rs`). A whole
cluster at first missed by 4 points with 1 MiB pieces, and by 8 to 11 with a corpus of only 256 pieces of 4 MiB. The client was to blame: it
spread a chunk over all three replicas once that chunk had 3 of its last 32 reads, so merely popular chunks were cached three times. At 8 of
32 the gaps were under 2 points, and 4 to 8. We took 6, so that a handful of hot chunks still use all their servers.

One use of the page cache remains. A new chunk of 16 KiB or less is written through it, because the log carries those bytes and the writer
should not wait for the device twice.

Two things changed for tests. A cached block is served even while its drive is throttled, hung or damaged, so tests that need a read to meet
the fault run with `--cache-mib 0`, and chaos runs with 1 MiB. And freed space no longer rests for half a second, since no socket borrows a file's pages.

## Measurements

Unless a row says otherwise: a quiet 32-core AMD EPYC VM (Zen 3, Linux 6.18), three copies, checksums on. "Before" is `c411024`.

### From twelve drives in memory

`fio` reads 1-8 MiB at random through three mounts, from a 12 GiB corpus. The caches hold a tenth of it. The first three rows ran in turn.
`testing/measure/from-drives --gib 12 read --readers 48` makes the same load with our own benchmark.

| | GiB/s | p99, ms | Servers, CPU-s/GiB | From the drives |
|---|---|---|---|---|
| Ceiling, 48 readers | 10.5, 11.5, 10.9 | 58, 53, 50 | | 100% |
| **Catena, 48 readers** | 10.7, 10.8, 11.4 | 55, 54, 50 | 0.52, 0.53, 0.51 | 90-91% |
| Catena, 192 readers | 10.8, 10.9, 11.4 | 144, 148, 135 | 0.52, 0.53, 0.52 | 91-94% |
| Before (one run) | 10.1 | 79 | 0.94 | 99% |
| MooseFS (one run) | 4.7 | 113 | 2.01 | 93% |
| A busy Zen 5 VM, 3 GiB, one run: ceiling | 14.4 | 60 | | 100% |
| The same: Catena | 15.8 | 36 | 0.20 | 91% |
| The same: before | 10.1 | 80 | 0.64 | 91% |

On the Zen 3 VM the old path was already near the ceiling, so the gain there is in processor time and latency, not in rate. We think that
its memory is the limit: the loop device, the socket and FUSE each copy every byte, and 16 readers get nearly as much as 48. **Two aims are missed
on that machine:** 0.35 CPU-s/GiB on the servers, and three times the best peer, which is more than the ceiling itself reaches. On the Zen 5 VM,
`perf` puts 42% of the servers' time in lending pages to TCP, 14% in the direct read, and about 10% in the cache and its copies.

### Training

`testing/measure/from-drives train --access direct` finds the peak. The faults ran at 70% of it, with `--gib 6 --servers 4 --fault kill` or `hang`, and
`--gibps 5.48 --seconds 15`. Every run includes a checkpoint and its restore, and each fault's rebuild took 6 s.

| | GiB/s | Accelerators, % | Read p99.9, ms | Longest read, ms |
|---|---|---|---|---|
| The peak, about 72% of the ceiling | 7.6, 7.8, 8.1 | 92.9, 93.4, 91.3 | 93, 98, 102 | 171, 151, 147 |
| A server is killed | 5.4, 5.4 | 98.1, 97.8 | 104, 111 | 160, 161 |
| A drive hangs | 5.4, 5.3 | 97.6, 97.4 | 114, 116 | 183, 205 |

In the two seconds after a drive hung, its server's other drives read 89% and 95% of what they had read before, when the job had also been
restoring a checkpoint. With 48 readers and no checkpoint they kept 96%, and the longest read took 72 ms (one run).

### From a real disk

`testing/measure/server-reads --mib 2048 disk-16 disk-64`, with no cache. `fio` ran on plain files just before and just after, and the disk drifted.

| | Catena, GiB/s | `fio` before | `fio` after |
|---|---|---|---|
| 16 readers | 4.2, 4.0 | 4.3, 3.5 | 3.8, 3.0 |
| 64 readers | 4.0, 4.0 | 3.8, 3.9 | 3.1, 3.2 |
| One reader | 1.4 | 4.2 | 4.4 |

We first measured twice the rate of `fio` on another machine. Its buffers were 4 KiB pages and ours were huge pages, so the script now gives
`fio` huge pages too. A lone reader gets a third of the disk, and little more from memory (1.4 to 1.8 GiB/s): its two copies run one after the other.

### From the cache

| | Before | Now |
|---|---|---|
| `catena bench read`, GiB/s | 11.5, 12.6, 12.6 | 12.5, 12.6, 12.1 |
| The same with `--size 4K`, thousands a second | 48, 49, 49; once 60 | 53, 52, 53; once 50 |
| `testing/measure/hot-chunks --seconds 6 mounts-64k`: reads, writes a second | 77,078 and 1,167; 77,130 and 1,128 | 80,144 and 1,172; 79,565 and 1,175 |
| `mounts-4m` | 1,551 and 12; 1,588 and 13 | 3,235 and 25; 3,355 and 23 |

The hot chunks' phases are short, and the old path was still loading in them, which flatters the last row. Of that script's own limits, the new
path missed two in the first run and none in the second: reads kept 74% of their rate alone, and queries rose from 18 to 69 a second.

`testing/measure/server-reads zipf-4m zipf-1m` gives the hit rate under Zipf 0.99, in percent, and beside it the best fixed choice for the same reads:

| Pieces | Warm | Just after a scan | Just after a checkpoint |
|---|---|---|---|
| 4 MiB | 65.3 (67.7), 66.8 (68.8) | 65.0 (66.8), 64.6 (65.2) | 66.1 (68.0), 66.2 (67.2) |
| 1 MiB | 70.1 (71.9) | 71.0 (72.3) | 72.4 (73.8) |

Nothing here used an NVMe drive or a network card.
