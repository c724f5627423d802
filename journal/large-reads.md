# Large reads through the mount

The main job is random reads of 1-8 MiB. The yardstick is a C program that does the least that a networked FUSE file
system can: one request over TCP, `sendfile`, one checksum, one reply to the kernel. We call its rate the ceiling.

Figures are from a quiet 32-core AMD EPYC VM (Linux 6.18), a default lab, and

    fio --rw=randread --bsrange=1m-8m --direct=1 --norandommap --ioengine=psync --numjobs=16 ...

with every byte in the servers' memory and crossing the network. Old and new ran alternately, three times each.

## Designed in, not tuned in

The first mount that worked was already at the ceiling (13.4-14.0 GiB/s at 1.28-1.30 CPU-s/GiB, against 11.9 at 1.29 in
the same run), because the path was drawn to be the ceiling's: a call arrives as one FUSE request, its thread does
everything, the server never touches the bytes, and sockets use CUBIC. See [connections](connections.md) and
[the adapter](fuse-adapter.md). What is left is two copies, both in the kernel.

## Three copies in the cache, or one

**Problem.** The first of those runs made only 7.2 GiB/s, with a p99 of 65 ms, and 8% of its bytes came from disk after a
5 s warm-up. Reads were spread over all three replicas, so 4 GiB of data took 12 GiB of cache and three times as long to warm.
For a real corpus this divides the cache by three.

| 16 readers, 4 GiB just written | GiB/s | from disk | GiB/s during a checkpoint | p99 then, ms |
|---|---|---|---|---|
| Any replica, by load | 7.2, 14.0, 13.4 | 8%, 0, 1% | 10.6, 10.4, 9.2 | 29, 31, 34 |
| A home for each chunk | 14.2, 13.3, 12.5 | 0, 0, 0 | 5.1, 7.8, 8.1 | 279, 84, 93 |

Every client now prefers the same replica of a chunk, unless the chunk is hot (three of the client's last 32 reads) or its
home is slow or queued. A single hot chunk still spreads evenly.

**What it cost, and we had not expected.** During a checkpoint the home slowed a little, readers went elsewhere, and
elsewhere was cold and behind the checkpoint's writes. We tried two cures.

| | Outcome |
|---|---|
| Time the detours, and leave a home only for something that has lately been quicker (`c191c8b`) | A slow detour looks like a slow drive, and it piled reads on a home that had really turned slow |
| **Servers say whether they had the bytes cached; a detour costs the difference in hit rates times 50 ms** | Chosen. Where nothing is cached it costs nothing, and load decides as before |

The second could not be told from the first by its latencies alone. What did show was giving each device 40 ms of writes in place of
200, since every cache miss waits behind them. On an 8-core VM, `catena bench train --gibps 2.2 --data 1G --checkpoint-every 3`:

| | Read p99, ms | p99.9, ms | Checkpoint, GiB/s |
|---|---|---|---|
| Timed detours, 200 ms | 27, 16, 24 | 53, 34, 50 | 1.00, 1.63, 1.06 |
| Hit rates, 200 ms | 20, 17 | 74, 67 | 1.06, 1.47 |
| Hit rates, 40 ms | 13, 15, 14 | 39, 43, 28 | 0.99, 1.32, 0.99 |

The price is that a read from a frozen server's cache is hedged after 60 ms, not 10. And the first read of new data still comes
from the disk, because writes are direct: a benchmark that does not warm up measures the disk. ([No longer](new-data.md), for a data set that is loaded before its job.)

## One reader

A lone read is one thread copying twice. Cutting it into four parts on four threads helps the first copy only:

| | 1 reader, GiB/s | p99, ms | CPU-s/GiB | 2 readers | 4 readers | 16 readers |
|---|---|---|---|---|---|---|
| One thread | 1.82, 1.80, 1.76 | 5.5, 5.5, 5.9 | 0.77 | 3.0, 3.1, 3.1 | 5.4, 5.2, 5.8 | 13.5, 15.2, 14.7 |
| Four threads | 2.09, 1.89, 1.77 | 4.1, 4.6, 4.9 | 1.15 | 3.6, 3.5, 3.3 | 6.2, 6.1, 6.3 | 14.4, 14.9, 15.1 |

A first attempt, which started threads for each read, gained nothing ([file reads](file-reads.md)); these come from a pool.
We had guessed 50%, and got 5-15% and a fifth off p99, for half as much processor time again. It stays, because it uses only
cores that are idle (eight for each read in progress) and a step waits for its slowest read. The rest is the kernel's copy
into the caller's buffer, which takes a lock twice for every page and cannot be shared out without splitting the call,
and a split call is not atomic.

## What is left, and three ways not to get it

With 16 readers, `perf` puts 22% of the busy time in the copy from the socket, 18% in the copy to the caller, 8% in checksums, and 22% in the
servers, nearly all of it the kernel's TCP. No function of ours reaches 1%. Figures below are from an 8-core EPYC VM on Linux 7.3, 2 s each.

| Guess | 8 readers, GiB/s | 1 reader | |
|---|---|---|---|
| As it is | 9.6, 11.0 | 3.6, 3.4 | |
| Checking every 128 KiB or 64 KiB, not 256 | 11.3, 11.3; 9.5, 10.9 | | Within the noise |
| The servers' cache in 2 MiB pages | 8.9, 11.7 | 3.4, 3.5 | 0.63 CPU-s/GiB for 0.66. Not worth reading 2 MiB for each miss |
| Eight threads for a lone read, not four | | 3.3, 3.4 | Worse |

### FUSE over io_uring, and zero-copy

A prototype (`7cb5cd2`) answers the same reads in several ways. The kernel needs `fuse.enable_uring=1`, and zero-copy needs 7.3 and root.

| Three runs, in turn | 8 readers, GiB/s | p99, ms | 1 reader, GiB/s |
|---|---|---|---|
| `/dev/fuse`, as we do | 14.2, 8.8, 9.2 | 6.9, 10.2, 9.8 | 4.1, 2.5, 2.3 |
| io_uring | 14.3, 9.8, 9.8 | 6.8, 9.4, 8.8 | 3.9, 3.5, 2.4 |
| Zero-copy, socket to caller, **unchecked** | 21.1, 24.1, 22.0 | 4.8, 4.0, 4.7 | 4.9, 4.8, 5.0 |
| Zero-copy, checked in 128 KiB steps and passed on through a `memfd` | 9.7, 10.4, 9.6 | 7.8, 7.2, 8.0 | 1.0, 1.0, 0.9 |

| A second series | | | |
|---|---|---|---|
| `/dev/fuse` | 9.2, 9.6, 10.0 | 9.8, 9.6, 9.1 | 2.4, 2.3, 2.2 |
| Zero-copy, checked and passed on through a pipe | 10.2, 12.0, 10.8 | 7.1, 7.0, 6.7 | 3.6, 3.1, 3.1 |
| Zero-copy, checked by peeking at the socket | 11.0, 10.6, 11.9 | 6.8, 6.9, 6.9 | 3.3, 2.6, 2.7 |

Zero-copy doubles the rate only if nobody checks the bytes: the daemon cannot read the caller's pages. Checked, it gains 8-26%, and 33-49% for a lone
reader. We have not built it into the mount. It is off by default on every kernel that we have, its queues are for each processor and a
call that waits for a lock would hold a place in one, and a read that must start over would already have written to its caller. It is the next thing to try
once such kernels are common. Programs that cannot wait can use [the Python package](../docs/python.md), which copies once and checks.

Splicing the socket's pages to `/dev/fuse`, with a `tee` to check them, needs a pipe that holds a whole reply. Our machines refuse pipes over 1 MiB, so it was not measured.

### Mapped files

A fault reads 128 KiB around itself. One thread on a busy machine, three runs each, with `read_ahead_kb` of the mount changed:

| KiB | In order, GiB/s | 4 MiB at random, GiB/s | 8 KiB at random, a second |
|---|---|---|---|
| **128** | 1.2, 1.4, 1.2 | 0.60, 0.65, 0.53 | 3,106, 2,784, 3,032 |
| 512 | 1.9, 1.7, 1.8 | 0.75, 0.67, 0.76 | 1,811, 1,496, 1,669 |
| 4,096 | 2.1, 2.0, 2.2 | 0.48, 0.55, 0.50 | 893, 1,003, 987 |

What loading weights gains, sampling tokens loses, so the default stays. Keeping pages from one `open` to the next while the lease lasts would not help:
the kernel drops them at each `mmap` of a file that is open for direct I/O.

## Losing a server in the middle

`scripts/outages CATENA DIR killed-in-training` (or `frozen-in-training`) finds the peak, trains at 70% of it with a checkpoint every 4 s, and takes a server away
during the second checkpoint. The 32-core VM, 1 GiB from memory; the lost server's share comes from disk at first.

| | Peak, GiB/s | Asked | Accelerators | Reads during checkpoints | Read p99.9, longest, ms | Longest checkpoint, s |
|---|---|---|---|---|---|---|
| Killed | 13.1 | 9.17 | 99.7% | 9.18 | 55, 95 | 0.59 |
| Killed | 12.9 | 9.05 | 100% | 9.04 | 29, 63 | 0.60 |
| Frozen | 13.1 | 9.17 | 100% | 9.31 | 45, 103 | 0.90 |
