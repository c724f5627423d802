# Large reads through the mount

**Summary.** Random reads of 1-8 MiB are Catena's main load, and we compare them with the *ceiling*: a minimal networked
FUSE file system written in C. With all data in the servers' memory, the first working mount already reached 13.4 to
14.0 GiB/s, against the ceiling's 11.9. Spreading reads over all three replicas cached every chunk three times, so each
chunk now has a preferred replica, its *home*. Zero-copy FUSE doubled a prototype's throughput only with checksums off,
and gained 8 to 26% with them on (eight readers, three runs), so we did not adopt it. The entry also fixes two
slowdowns, with `malloc` buffers and with 128 readers, and lists the tuning that gained nothing. Servers have since
stopped using `sendfile` and the page cache: see [the server's cache](server-cache.md).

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
the kernel drops them at each `mmap` of a file that is open for direct I/O. [Both decisions have since been revised](mapped-reads.md).

A kernel since 6.9 can pass a mapping alone through to another file, which could be a cached twin on a second FUSE connection. We dropped that on paper: every open of the inode must then be passed through,
stores would no longer be seen by `read` on the same host, and it wins only where the data set fits one host's memory.

## Other readers than ours

The benchmark's readers are few, and their buffers start on a page. So we asked what other programs do, and found two cliffs. The 32-core EPYC VM (Zen 3), 2 GiB from memory, runs of a second, in turn.

### A buffer from `malloc`

Sixteen threads call `pread` for 1-8 MiB, into a buffer that starts so many bytes into a page. GiB/s, two runs each:

| The caller's offset | 0 (`O_DIRECT`) | 16 (`malloc`, `Vec`) | 48 (Python's `bytes`) | 64 |
|---|---|---|---|---|
| Our reply starts on a page | 11.6, 12.2 | **9.2, 9.9** | 11.6, 11.8 | 12.0, 12.2 |
| **64 bytes in** | 11.8, 12.1 | 11.8, 12.4 | 12.3, 12.2 | 12.2, 12.4 |
| 2,048 bytes in | 12.2, 12.1 | 12.2, 12.5 | 12.2, 11.9 | 11.9, 11.8 |

One reader lost 40% at that offset: 1.04 and 1.01 GiB/s against 1.70 and 1.44. The kernel copies with `rep movsb`, which on this processor crawls when the destination is just ahead of the source within their pages.
Starting our buffer 16 bytes in would only have moved the trouble to the copy out of the socket. Each buffer's mapping now has a spare page, so that a read of exactly 4 MiB does not cost 8.

### More readers than memory

A mount gives reads 192 MiB, about 34 samples, and the rest queue. With 128 readers on one mount the rate fell by a quarter, and we put that down to their buffers no longer fitting any cache.
But the mount was using 6 cores where 32 readers had used 17. Each waiter took its own share when it woke, and only then woke the next, so a busy machine let through one read for each
scheduling delay. Now whoever frees memory takes the shares for all the waiters that fit (`d557ad7`).

| `fio`, one mount | 16 readers, GiB/s | 128 readers | Their p99, ms |
|---|---|---|---|
| Before | 14.5, 14.9, 15.5 | 10.6, 10.4, 11.9 | 66, 63, 58 |
| After | 14.3, 14.6, 15.2 | **16.3, 16.6, 17.4** | 47, 48, 45 |

With a spinning process on every core, sixteen readers get 9 to 11 GiB/s. (We first measured 1.4, and went looking for a cause in the scheduler. Our script had raised the spinners' priority.)

### Guesses that gave nothing

At the training peak the machine is 87% busy. Of all its time, the two copies take 30%, the benchmark's check 12%, our checksum 7% and the servers 13%. The first three each move 3 to 4 GB/s on a thread, which is what
this VM's memory gives. We tried to keep more of it in cache, and to schedule it better, with switches that could be turned while one cluster ran. None is in the history, as none won anywhere.

| | 16 readers, GiB/s | 32 readers | |
|---|---|---|---|
| As it is | 13.3, 14.1 | 15.4, 17.6 | |
| One buffer for each core, whatever the size | 12.8, 14.9 | 16.0, 17.5 | |
| Serve a read on its caller's core | 14.5, 13.9 | 17.4, 16.8 | One reader: 1.88 and 2.11 against 1.55 and 1.82, which we believed. On the next VM 1.79, 1.44 and 1.40 against 1.87, 1.63 and 1.37 |
| Wake the reader only for 512 KiB (`SO_RCVLOWAT`) | 14.6, 14.3 | 17.6, 16.8 | |
| Only eight reads at a time on a mount | 14.8, 14.9 | 15.8, 15.7 | 1.3 CPU-s/GiB for 1.6, and no faster |
| As it is, on another VM | 13.6, 13.9 | 15.8, 15.0 | |
| Receive and check in 128 KiB that stay in cache, then copy | 13.1, 13.0 | 15.1, 15.3 | |

Long time slices for the mount's readers and short ones for the servers' gave `catena bench train --gibps 17` 11.1 to 13.3 GiB/s in six runs, against 11.9 to 13.0. Four times as many receivers gave 11.7 to 13.0.

### From disk, with little memory

4 GiB of data, the servers together confined to 800 MiB by a control group, and the same `fio` job on files of the bare disk just before each run:

| GiB/s, three runs | 16 readers | 48 readers |
|---|---|---|
| The bare disk | 1.56, 1.24, 1.50 | 2.06, 1.72, 1.83 |
| Catena | 1.89, 1.70, 1.56 | 1.71, 1.55, 1.68 |
| Asking the kernel for 4 MiB at a time, not 256 KiB | 1.54, 1.38, 1.64 | 1.34, 1.59, 1.71 |

That is 104-137% and 83-92%, with up to a fifth of the reads served from memory. On another VM 16 readers got 86% and 114%, 64 got 75% and 67%, and a lone one 44-49%, since its copy to the caller cannot begin until the disk has finished.

## Losing a server in the middle

`testing/measure/outages CATENA DIR killed-in-training` (or `frozen-in-training`) finds the peak, trains at 70% of it with a checkpoint every 4 s, and takes a server away
during the second checkpoint. The 32-core VM, 1 GiB from memory; the lost server's share comes from disk at first.

| | Peak, GiB/s | Asked | Accelerators | Reads during checkpoints | Read p99.9, longest, ms | Longest checkpoint, s |
|---|---|---|---|---|---|---|
| Killed | 13.1 | 9.17 | 99.7% | 9.18 | 55, 95 | 0.59 |
| Killed | 12.9 | 9.05 | 100% | 9.04 | 29, 63 | 0.60 |
| Killed, at `cf58ae8`, three runs | 13.4, 14.3, 14.0 | 9.3-10.0 | 99.9-100% | 9.4, 9.8, 9.6 | 39, 82; 26, 68; 28, 56 | 0.62 |
| Frozen | 13.1 | 9.17 | 100% | 9.31 | 45, 103 | 0.90 |
