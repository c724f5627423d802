# What limits small calls and mappings

**Summary.** Training samples that are read in small calls or through `mmap`
[miss their throughput aims](from-the-drives.md), so we profiled them on 32 cores. Neither is limited by copying or by
Catena's own code: small calls wait for the kernel to wake threads on idle cores, and mapped samples wait for the
benchmark process's own address-space lock. A program that makes a new mapping for each batch also pays one trip to the
mount for each sample. We kept two of the changes that we measured: the mount polls for the next request after a
scattered page fault, and the host's cache no longer evicts on behalf of readers that have finished. In three runs on a
quiet VM, the second pass of new mappings became 23% faster, and 2.4 to 3.1 times as fast as at `c411024`, which misses
the aim of 5. Small calls (65-68% of the throughput of whole reads) and mapped samples (32-33%) did not get faster.

Unless stated, figures are from a quiet 32-core AMD EPYC VM with Linux 6.18 and the drives of `testing/measure/from-drives --gib 4`. That is not the Intel VM of the
README, which is twice as fast. Trials used 32 readers for 2 s, and ran once, so differences under 15% are noise. Those without a commit were temporary changes to constants.

## Where the time goes

`perf record -a -g` during `catena bench read`, as a share of all 32 cores:

| | Whole | `--access calls` | `--access mmap --reopen --cold` |
|---|---|---|---|
| GiB/s | 9.2 | 6.4 | 3.4 |
| Idle | 30% | 34% | 60% |
| The mount's two copies and its checksum | 23% | 11% | 6% |
| Waking threads through FUSE, and spinning on its queue's lock | under 1% | 11% | 1% |
| Page faults, `munmap` and `fadvise` in the reader | | | 10% |
| Growing the host's cache | | 4% | 1% |

## Small calls

Each call wakes a thread of the mount and then the caller, usually on halted cores. The kernel does the first while it holds the lock of the mount's one request queue.

| Trial | GiB/s | CPU-s/GiB |
|---|---|---|
| Unchanged, three runs | 6.4, 6.1, 5.9 | 3.1, 3.4, 3.3 |
| 2 receiving threads in place of 6 | 5.0 | 3.0 |
| 32 receiving threads | 6.2 | 3.3 |
| Always fetch ahead in the background | 5.6 | 3.6 |
| Never, except for streams; two runs | 6.8, 7.0 | 3.0, 2.9 |
| Never, and fetch at most 1 MiB or 512 KiB ahead | 7.0, 6.8 | 3.0, 3.0 |

**Wrong guess.** We therefore fetched in the background only while half of the cores were idle, in place of a quarter (`c475914`). Side by side it gained nothing
(see the results). Real drives and networks favour background fetches, so the change was removed.

**A bug.** The cache should stop growing once it is full, but its growth threads took more than a core. A sample that overlapped a *finished* sample was taken for
the leader of several ranks, which may evict young entries. Each eviction left room that was then filled with newly zeroed memory. A follower must now have
read since the leader began. Growth fell from 4.1% of the machine to 0.2%, and a scan no longer flushes files that were just loaded.

FUSE over io_uring has a queue for each core, and so would remove the shared lock and one of the two wake-ups. It is the next design to try. We did not build it:
it is off by default on every kernel that we have ([the prototype](large-reads.md#fuse-over-io_uring-and-zero-copy) measured only large reads).

## Mapped samples

The benchmark's 32 loaders are threads of one process, and each sample is an `mmap` and a `munmap`. Both take the process's `mmap_lock` for writing, and a
fault that has started a read takes it for reading when it retries. In samples of `/proc/PID/task/*/stack` on the busy Intel VM, 84% of the threads were in those three places.

| Trial | GiB/s | Fetched for each byte used |
|---|---|---|
| Unchanged, three runs | 3.4, 3.3, 3.5 | 1.16 |
| A read-ahead window of 384 KiB in place of 256; two runs | 3.3, 3.5 | 1.23 |
| 512 KiB | 3.7 | 1.27 |
| 1 MiB, with 2 receiving threads | 3.0 | 1.51 |
| Fetch ahead of faults in the background | 2.5 | 1.23 |
| **Unchanged, with the 32 readers in eight processes** (`--ranks 8`) | **4.8**, which is 57% of that run's whole reads | |
| The one process on tmpfs, with no Catena | 6.1, 6.6, 6.4, where whole reads give 35 to 37 | |

**Wrong guess.** We expected wider windows to help, since they mean fewer faults. They change little, because the lock is held for each sample and not for each window.
PyTorch's loaders are processes and do not share this lock. We left the benchmark as it is, so that its figures remain comparable.

## A new mapping for each batch

The kernel [drops the file's pages at each `mmap`](mapped-reads.md#what-mmap-drops), so each sample makes 1.5 requests, which the mount answers from its cache.
These trials use Python's `mmap` without numpy: 12 samples of 2 KiB for each mapping, and three warm passes.

| Trial | Samples/s |
|---|---|
| Unchanged, three runs | 6,100 to 7,000 |
| **The mount polls for the next request after a page read of up to 64 KiB** | 7,000 to 8,000 |
| The same with a window of 32 KiB, or of 8, in place of 16 | 6,900 to 7,100; 6,100 to 6,700 |
| Polling, and a `SCHED_IDLE` thread that keeps the caller's core from halting (`ded9951`); two runs | 7,900 to 10,100 |
| Unchanged, with the mount and the program pinned to one core | 14,100 to 14,400 |

So more than half of a sample's time is spent in crossing between cores. We removed the spinning thread although it was faster. `SCHED_IDLE` ranks a thread only
within its control group, so a loader in a container could have to wait for it after every request. We did not measure that case.

Only opening files without `FOPEN_DIRECT_IO` would keep the pages. The mount cannot know at `open` that a descriptor will only be mapped, and cannot see where a
`read` through the page cache ends, so such a `read` could return parts of two writes.

## Results

`testing/measure/from-drives --gib 4 --server ... --repeats 3 train --seconds 4`, and `testing/measure/real-programs A B --only memmap-per-batch --scale 0.3`, the versions in turn.
"After" still had the change that was then removed as useless.

| | `c411024` | Before | After |
|---|---|---|---|
| Mixed training, GiB/s | 2.63, 2.82, 2.51 | 4.73, 5.34, 5.07 | 5.90, 5.21, 5.21 |
| Its p99.9, ms | 327, 268, 294 | 261, 224, 273 | 238, 207, 241 |
| Whole reads alone | 8.5, 8.7, 8.8 | 9.8, 9.6, 10.0 | 10.0, 9.8, 10.0 |
| Small calls alone (fetched for each byte used) | 4.0, 3.9, 3.9 (2.17) | 7.1, 6.3, 6.7 (1.06) | 6.4, 6.5, 6.7 (1.06) |
| Mapped alone | 2.5, 2.2, 2.2 (2.30) | 3.8, 3.1, 3.2 (1.18) | 3.2, 3.2, 3.2 (1.17) |
| A new numpy memmap for each batch, second pass, samples/s | 1,753; 1,719; 1,966 | 3,345; 4,300; 4,119 | 4,129; 5,300; 5,109 |

Mixed training is at 2.24, 1.85 and 2.08 times the rate of `c411024`. Its gain over "before" is within the noise.
