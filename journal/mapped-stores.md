# Two writers of one mapped page

**Summary.** The kernel writes a memory-mapped file back in whole pages, so two hosts that changed different bytes of
one page overwrote each other. Two hosts that filled alternate 4,000-byte rows of one `numpy.memmap` lost half of all
values, with no error. Now the mount remembers what each page held when the kernel got it, and writes back only the
bytes that differ. Where it cannot tell, the write-back fails with `EIO`. No value is now lost in that run, but hosts
write back one at a time, so more hosts do not fill a mapping faster.

Pages no longer lag, as some do below: see [the lease for pages](leased-pages.md).

The code is `mount/src/kernel/baselines.rs` and `client/src/write/merge.rs`.

## How we knew

It was a documented limit: "two hosts must not write one page". But a program that gives each rank a slice of an array does not know where pages end, and a
local disk allows it. One host could also do it to itself, because another host's `chmod` or rename can give its kernel two sets of pages for a file.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Let one host at a time have a page, as Lustre and GPFS do | FUSE does not tell the mount of a store. A recall would also have to wait for the kernel to drop pages, which waits for reads that wait for the recall |
| Keep only a hash of each page, and fail when another writer has changed it | Safe, but the workload above would fail every time |
| Keep a copy of every page, and drop the kernel's pages when the copies fill their memory | It never fails. But `numpy.memmap` opens for writing by default, so most large read-only arrays would be limited to that memory |
| Send each run of changed bytes as a write of its own | No ownership is needed. But an array of small integers has a thousand runs in a page |
| **A hash of every page, a copy of recent ones, and a merge as the file's owner** | Chosen |

The hash settles the common cases: nobody else changed the page, or it was all zeros, as in a new array. A copy is needed only if two writers change a page that held data.
Files that are not open for writing cost nothing. The kernel drops a file's pages at each `mmap`, so a writable mapping never has a page from before its `open`.

## What a comparison cannot see

A store that leaves a byte as it was looks like no store. That matters only if another host has just changed that very byte, and the page does not show it yet.
Our first rule was that the mapping's changed bytes simply win. If two hosts store different floats to one place, that gives some bytes of each: a value that nobody wrote.
So a page fails if both changed one byte to different values, and the merge would also keep some byte of the other writer's.

`fallocate` nearly introduced a bug. The kernel zeroes the punched part of a cached page by itself, so a later store of the old value matched the copy. The mount now drops the pages first.

## Cost

Each write-back reads the file's present bytes, and needs ownership where a shared lease was enough. Seconds to fill and `msync` a new array, from memory, one run each. The first two
columns are from a quiet machine of eight cores, and the last two from a busy one of 32:

| | Hosts | c411024 | A handover at every recall | The same, busy machine | **Turns of 25 ms**, busy machine |
|---|---|---|---|---|---|
| 256 MiB, one unaligned slice for each host | 1 | 1.2 | 1.4 | 1.1 | 0.8 |
| | 2 | 0.9 | 3.2 | 1.6 | 1.2 |
| | 4 | 0.5 | 6.3 | 1.4 | 0.9 |
| 32 MiB, interleaved rows of 4,000 bytes | 2 | 0.2, half of the values wrong | 0.2 | 0.2 | 0.2 |
| | 4 | 4.6, half wrong | 3.4 | 8.4 | 3.7 |

When a lease ends, the kernel writes the dirty pages back one at a time, and each could cost a handover. So a recall now waits up to 25 ms for a stream of write-backs. We did not repeat the quiet run after that change.

Our first version asked for the file back as soon as it had lost it. A host that read the end of the file then rarely finished a read in between, and a test
of 80 such reads took 237 s. A write-back now leaves the file to the other host for 10 ms.

Hosts take turns, so more hosts do not fill one mapping faster. `pwrite` is the way to write one file from many hosts quickly.
