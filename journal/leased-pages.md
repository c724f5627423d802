# The lease for pages

**Summary.** The kernel used to keep a file's pages under any lease, and the mount dropped them in the background. Mappings lagged by a
second, and a store into a stale page could be lost or mixed with another host's value. Now pages are read only under a lease that keeps
other hosts from writing, and that lease goes back only after the kernel has written them back and dropped them. A mapping of a file that
nobody writes needs no more requests than before. Beside a busy writer on another host, the mapping is about 20 times slower, and the writer 4 to 10 times.

The code is `client/src/read/pages.rs`, `client/src/write/merge.rs`, `mount/src/kernel/page_reads.rs` and `mount/src/fuse/mapped_nodes.rs`.

## Which lease

The kernel does not tell the mount of a store, or even of `mmap`. All that the mount sees is a page read, and whether the file is open for writing.

| Choice | Result |
|---|---|
| Ownership whenever the file is open for writing | No merge is ever needed. But `numpy.memmap` opens files for writing by default, so thousands of readers would take turns for ever. |
| Always a cached lease | Readers share. But hosts that store to one page all start from the same copy, and their stores collide. |
| **Ownership if the file is open for writing and has changed in the last 30 s** | Hosts that fill a file take turns, and hosts that read an old one share. Only the first stores to an old file need [the merge](mapped-stores.md), which therefore stays. |

That choice later proved to decide answers too. [Stores across hosts](stores-across-hosts.md) has the cure.

An owner of pages starts as synced, so its death does not make another host's `fsync` fail.

When a cached lease is recalled, its holder may find modified pages. It then asks for ownership ahead of the call that caused the recall,
because the stores were made first.

## Why a drop cannot deadlock

A drop waits in the kernel for each page that is being read or written back.

- A page read may be waiting for the very lease that the drop is giving back. The drop goes around it, and it starts again under the next lease.
- Waiting page reads could fill the kernel's queue, so [their read-ahead is made to fail](bugs/read-ahead-blocks-a-drop-of-pages.md), or is kept out of it.
- A write-back may need ownership. During a drop it is queued, and answered [once other hosts' reads wait for it](bugs/read-after-munmap-misses-stores.md). It then counts as an unsynced write.
- The kernel writes nothing back during a truncate. That drop used to be waited for only 0.25 s. Now [the truncate goes first, and keeps the file](stores-across-hosts.md).

Page reads get a turn of 25 ms once their lease is wanted, so that both sides make progress. The kernel drops modified pages one request
at a time, so a writer can wait long for a drop: up to 18 s behind 600 threads that stored all over 150 MiB, on an overloaded machine.

## When the serving process cannot drop them

The serving process lists the open files that have pages in memory that it shares with the supervisor, with the time at which its lease
is about to end. The supervisor drops those pages when that time passes, or when the process dies.
[What remains](bugs/mapping-stays-stale-on-a-cut-off-host.md) is a mount of which no process runs.

## Measurements

A lab of three servers and two mounts, with a file of 128 MiB of random bytes in memory. Python touches one byte of each page. There were three
alternating runs, on a machine whose 32 cores were several times overloaded. The new code was a test build and the old a release build,
so only the large differences mean anything.

| | Before | After |
|---|---|---|
| First pass over a file that nobody writes, MiB/s | 297, 885, 1,016 | 662, 497, 776 |
| Second pass, GiB/s | 12.6, 18.1, 25.9 | 14.3, 13.9, 26.1 |
| Passes while another host overwrites 4 KiB in a loop, MiB/s | 6,379, 6,541, 7,661 (stale) | 379, 235, 335 |
| That host's writes, each second | 682, 883, 855 | 108, 202, 82 |
| Filling a new file through a mapping, with `msync`, MiB/s | 338, 258, 209 | 268, 222, 172 |

A later check of the file that nobody writes used release builds of both, and copied all 128 MiB out of the mapping, from memory. Again there were three alternating runs on an overloaded machine.

| | Before | After |
|---|---|---|
| First pass, s | 1.20, 0.89, 0.90 | 1.14, 0.96, 0.73 |
| The mount's processor time in that pass, ms | 480, 440, 380 | 420, 390, 440 |
| Second pass, s | 0.30, 0.19, 0.27 | 0.32, 0.29, 0.25 |

## Outside programs

fsx 0.3.2 ran alone and beside a host that read, mapped or called `stat` on its file, also with hidden callers, across upgrades and crashes of the mount.
It found that [a truncate could be answered with the old size](bugs/truncate-answered-with-the-old-size.md), and a hidden caller got [the known `EINTR`](bugs/valid-calls-fail-with-no-fault.md).
Crashes gave `EIO`, `SIGBUS` and a smaller size, as dropped writes do. xfstests, with fsstress, was not at hand. In its place, the mix of `fio` jobs of generic/095 ended without an error,
144 cases of locks like those of generic/478 were answered correctly, and `stress-ng` left `fsck` clean after 27 upgrades and 26 crashes.
