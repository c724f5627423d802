# Small operations: count the trips, the writes and the wake-ups

**Summary.** Catena made 850 creates and 6,700 `stat` calls a second, far behind CephFS and MooseFS, although no core
was busy. So we counted the round trips, disk writes and thread wake-ups in each operation, and removed what we could.
Small writes now go into the drive's log and need one sync, and lookups prefetch the next directory entries. After two
rounds, three runs on one disk gave 1,500 to 1,650 creates and up to about 30,000 `stat` calls a second. Letting the
kernel cache attributes was also faster, but we removed it because a paused host could then give a stale answer.
[Small files](small-files.md) continues this work.

**Problem.** Eight processes on two mounts, each in a directory of its own, create a file, write 4 KiB and close it; then
each file is `stat`ed once through the other mount. We made 850 creates and 6,700 stats a second. CephFS makes 2,900 creates
and MooseFS 22,000 stats. No core was busy, so we counted: FUSE requests with `strace`, and disk requests with
`perf record -e block:block_rq_issue` under a lab on a loop device of its own (ext4).

| One process | Before | After |
|---|---|---|
| FUSE requests for a `stat` | 5 | 2 |
| Calls to meta for a `stat`, just after the creates | 2 | 1 |
| Calls to meta for a create | 5 | 4 |
| Disk writes (flushes included) and flushes for a create | 33 and 8 | 17 and 5 |

| Quiet 32-core VM, 8d3c0b3 and 774b060 in turn | Before | After |
|---|---|---|
| Creates a second, on disk | 871, 885, 809 | 1,063, 1,094, 1,131 |
| Stats a second | 6,718, 6,497, 6,647 | 14,288, 6,966, 14,497 |
| Creates a second, on tmpfs | 1,118, 832, 1,212 | 1,408, 618, 1,529 |

In the second round the VM waited 13 s for its host's processors. The changes were timed together, and only counted apart.

## Attributes in the kernel

The kernel asked for the attributes of every directory on a path, and again for the file's. Three ways to stop that:

| | Verdict |
|---|---|
| Short timeouts, which a recall waits out | Not built. The kernel starts a timeout when the caller next runs, so there is no knowing when it ends |
| Cache names too, and invalidate them | Not built. That takes the parent's lock, which a rename can hold while it waits for the very recall. The lock-free way voids every name, and detaches what is mounted on them |
| Lend attributes under a lease; take them back when it ends | Built in `7c41801`, and removed again. That notice waits for no request, and also voids answers that are on their way |
| **Let the kernel ask every time** | Chosen |

The loans are in the "after" figures above, and are most of the gain in stats. They had one hole. If the mount or the caller froze while
an answer was on its way, the lease could end unannounced and the kernel would then start its 20 ms; a `stat` of the root, of the working
directory or of an `O_PATH` descriptor would be stale. A pause may cost time but never an answer, so we gave the speed back.

Meta also withheld a directory's lease for a second after every change, so each path through it went to meta. It now does so only once a
change has had to recall somebody. One client that fills a directory alone hands its lease back with each create, for nothing.

## The disk

- A chunk write synced the data file and then the log, on three drives. Up to 32 KiB of a batch's bytes now ride in its log record,
  and recovery writes them again. We had rejected one sync because recovery could not tell a flipped bit from an unfinished write; with a copy
  in the log it does not have to. `many_more_crashes` passes at 104,259 points. We broke it three ways (no replay, replay past a sync,
  no sync before a checkpoint), and the quick crash test caught each. The price is that such bytes are written twice.
- The log began as a hole, so on its first lap every sync also allocated a block. It is now filled 256 KiB ahead.
- That left the embedded store as the larger half: eight scattered pages for each commit of a hundred bytes. A journal in front of it takes one.
  With etcd nothing changes.

## Wake-ups

On tmpfs a create still takes 5 ms, and one buffered 4 KiB `write`, which goes no further than the mount, 0.1 ms. On these VMs it is waking
threads that costs. A small call or chain message is now written by the thread that has it, if its connection is idle, which saves one on each hop.

## What did not help

**Polling for the next FUSE request** for 150 µs before sleeping (75ca6d7). We expected it to halve the wake-ups. Probably the kernel's
waking of a sleeping receiver, which goes on all the same, is the cost. Same quiet VM, tmpfs:

| | Polling | Not |
|---|---|---|
| Stats a second | 14,940, 10,522, 14,040 | 13,263, 13,335, 13,896 |
| One thread of 64 KiB writes, GiB/s | 0.49, 0.50, 0.53 | 0.43, 0.54, 0.56 |
| 100 kB in sequence, four readers, GiB/s | 2.39, 2.20, 2.79 | 2.43, 2.42, 2.59 |

**Sending a client's small files to one chain at a time** (023d442), so that they share syncs: 1,202, 1,181 and 1,205 creates a second
against 1,505, 1,497 and 1,202, on a busy machine, with no fewer flushes. Four writers on a mount seldom meet in one batch.

## Appends

`catena bench append MOUNT... --writers N --seconds 2`, one writer a mount, on tmpfs and a busy machine: 888, 1,019 and 993 a second
from 2 mounts, and 14,385, 20,165 and 18,372 from 64. That is 16, 20 and 18 times.

In `catena bench train --data 512M --seconds 4 --gibps 2 --checkpoint-every 2 --checkpoint-size 512M`, appends waited for as long as a
checkpoint took. Two queues on the servers were first come, first served: the drive's window and the memory budget. Small writes now pass
both. Passing the window alone changed nothing that we could see. Passing the budget too took p99 on disk from 1,019, 1,036 and 893 ms to 738,
700 and 600, and on tmpfs from 151, 189 and 160 to 181, 119 and 76. We have not traced the rest; twelve drives shared one disk's queue.

## Beside the peers

`testing/measure/measure-small-operations MOUNT MOUNT` with `SECONDS_EACH=1`, and the workload above. Six servers on one disk, one system after
another, twice, at load averages of 20 to 50 from other work: take only large ratios from this. The first round was a few commits earlier.

| | Catena | MooseFS | GlusterFS | CephFS |
|---|---|---|---|---|
| An open for each sample, GiB/s | **8.4, 11.8** | 3.7, 5.3 | 4.3, 2.0 | 1.7, 1.5 |
| An open for each 100 kB | **1.44, 1.48** | 0.92, 1.03 | 0.54, 0.42 | 0.72, 0.68 |
| 100 kB in sequence | **2.8, 2.4** | 1.5, 2.1 | 0.60, 0.51 | 0.32, 0.38 |
| All read one file | **11.3, 14.0** | 3.9, 5.6 | 4.0, 3.0 | 1.6, 1.6 |
| All write one file | **0.43, 0.53** | 0.39, 0.45 | 0.13, 0.11 | under 0.1 |
| One thread of 64 KiB writes | **0.64** | 0.30 | 0.14 | 0.22 |
| One mapping, from the host's memory | 42 | **77** | 69 | 69 |
| A mapping for each sample | 2.0, 2.1 | 8.3, **9.3** | **9.2**, 7.7 | 7.7, 7.9 |
| Creates a second | 1,153, 1,417 | 25, 390 | 1,144, 955 | **2,820, 2,709** |
| Stats a second | **14,717**, 17,757 | 5,108, **22,421** | 6,668, 4,272 | 971, 932 |
| Stats a second in `catena bench metadata` | 6,945 | **18,417** | 5,817 | 596 |
| Appends a second, two writers | 276, 657 | **3,166, 4,671** | the run failed | the run failed |

## A second round

Creates and stats as at the top of this page, with timers around every request, call and sync. These VMs halt an idle core at once, so each
hand-over between threads costs 50 to 100 µs, and a call to meta 300. All figures are from a quiet 32-core VM with the lab on its disk, three runs each, in turn.

**Fewer calls.** A `stat` cost one call and a create four.

- A host that looks names up in the order of their listing, as `ls -l`, `rm -r` and `tar` do, now gets the next entries with each answer: two, then twice as many, up to 128.
- The answer to a create gives the directory's lease back, and shows whether anyone else has made an entry. While nobody has, the host knows every name, and answers
  the kernel's lookup itself. That leaves two calls.

| 2 s of creates, on a VM that waited 5 to 15 s for its host in each run | Creates a second | Stats a second |
|---|---|---|
| Before | 1,146, 1,082, 1,164 | 10,251, 8,769, 9,949 |
| With both | 1,350, 1,329, 1,137 | 16,452, 17,033, 15,301 |

**Watching for the next request, again.** A FUSE server of a few lines showed why that had failed. With four callers a request took 66 to 77 µs with six sleeping receivers, 28 to 30 with four
that spin, and 69 to 72 with six that sleep and one that spins: the caller pays for waking a sleeper whether or not it is needed. So during a run of requests the sleepers are now used up and not
replaced. Our first version (91004e1) was *slower* than none: 12,119 to 13,287 stats a second against the last row above. We think that the caller was woken on the core
where its server then spun; yielding in the loop turned the loss into a gain.

| 4 s of creates | Stats a second | 64 KiB writes, GiB/s | Creates a second |
|---|---|---|---|
| No watching | 18,381, 20,308, 19,912 | 0.58, 0.68, 0.65 | 1,516, 1,587, 1,507 |
| No watching, three receivers and not six | 20,260, 22,767, 21,506 | 0.60, 0.66, 0.63 | 1,401, 1,650, 1,538 |
| Watching and yielding, after every small request | **28,889, 30,769, 30,288** | 0.50, 0.54, 0.56 | 1,474, 1,656, 1,582 |

Writes lost by it, so we kept it for `LOOKUP` and `GETATTR` alone, and only while a quarter of the cores is idle. Spinning for meta's answers too (205282f) gave at most a fifth more appends, in a
run that changed two things, and was removed.

**Attributes in the kernel, again.** Could a timeout that ends well before the lease be sound? The mount can check how long its own answer took, but the kernel starts the timeout
when the *caller* next runs. If the whole host is paused in between, caller and mount wake together, and nothing orders the mount's invalidation before another thread's `fstat`. No.

## Where we were still behind

Creates and stats have had [a third round](small-files.md).

- **Creates**, at 1,500 to 1,650 a second: ahead of MooseFS's 631, but behind GlusterFS's 1,765 and CephFS's 2,922. Ours wait for three durable steps in a row. In a run with timers that made 1,272 a second, the name took
  1.4 ms, the bytes 2.1 and the size 1.4. The syncs themselves were 0.3, 0.5 and 0.3 ms; the rest is waiting for the commit before, and, by our count, some thirty hand-overs. Writing a small new chunk through the page cache spares one trip to the
  device, by too little for our runs to show. CephFS's `close` took 0.2 ms, less than one sync of this disk. Keeping small files in meta's log would drop the middle step, but their
  bytes would not be where we promise. Binding the first chunk with the name would drop the last, but needs a repair that learns a size from a chunk, and by these figures would reach about 2,000. We built neither.
- **A mapping for each sample.** The data set fitted the peers' page caches. The kernel drops a file's pages at each `open` and `mmap` of a file that is
  opened for direct I/O, which ours must be to stay current.
- **64 KiB writes** reach 0.5 GiB/s on tmpfs, under a third of the 1.7 of 4 MiB writes. Each is a round trip of 0.1 ms through FUSE. FUSE over io_uring, which
  serves a request on its caller's core, is the next thing to try.
