# A benchmark that measures the file system and not itself

**Summary.** `catena bench` must verify every byte and simulate a training job, without its own costs distorting the
result. Its data comes from one fixed random table and a hash of each block's position, so a reader can check any range
for about 0.04 CPU-seconds per GiB (one reader, on tmpfs). The simulated accelerators keep a clock of their own, so that
a late thread wake-up is not counted as a wait for storage. `train` searches for the highest throughput at which those
accelerators stay 90% busy. It now mixes four kinds of read that real data loaders use, on a corpus that comes from the
drives. The code that gave 14 GiB/s for whole reads from memory gave about 6 GiB/s on that load.

## Verifying every byte

Reads through a mount cost about 1 CPU-s for each GiB at best, so a check at the speed of a general random
generator would be a large part of what is measured. Stored checksums would need a table shared between
machines, and could not check a read that starts in the middle of a block.

Each 4 KiB block is one fixed random table XORed with a word hashed from the run, the file and the block's
number: one load and two XORs a word, from any offset, with nothing newer than SSE2. One reader, on tmpfs, with
other work on the machine (`catena bench read DIR --readers 1 --access mmap --shards 1 ...`, which does nothing but check):

| Where the bytes are | Options | GiB/s |
|---|---|---|
| Second-level cache | `--data 256K --size 256K` | 31.9 |
| Last-level cache, as after a `read` | `--data 8M` | 23.9 |
| Memory, with page faults | `--data 1G --shards 16` | 6.3 |

So the check costs about 0.04 CPU-s for each GiB.

## The accelerators' clock

On tmpfs a step of `train` lasts 1.3 ms (784 steps a second with two hosts), which is no longer than a late
wake-up on a busy machine. Threads that sleep and meet at a barrier would book those wake-ups as waits for
storage. So the accelerators have a clock of their own: a step starts when the last one ended and the last
sample of the slowest host arrived. Ranks exchange only the stall, and need no common time. The cost is
conservative: a late wake-up still delays the refill of the prefetch queue.

## The search

A flat-out run gives the first demand; quarter-length trials raise it by 12%, 25%, 40% and so on until one fails, then bisect to 4%.
(With steps of 12% alone, a first run on a cold cache once ended the search at 4 GiB/s with the accelerators 100% busy.)
Only a full-length run counts, and if it falls below 90% the demand drops to what it delivered and it runs again.
The JSON keeps every run. Each starts with empty prefetch queues, or a short trial would live off its head start.
On tmpfs (`train --seconds 2 --hosts 2 --data 1G`), demands of 26.2, 29.3, 32.8, 31.1 and 30.2 GiB/s gave 97, 97,
77, 80 and 85% use, and 29.3 was confirmed at 94%.

## Torn reads are counted

`hot` on tmpfs saw 159 torn reads in 104,804 (`--seconds 1 --readers 4`): Linux's own file systems do not make reads
atomic, and the benchmark must run on any. So each word of a hot piece encodes the version that wrote it. A mix of
real versions is counted, or fails with `--strict`; a word that nobody wrote always fails.

## Real loaders and a cold corpus

`train` used to read whole samples with `O_DIRECT`, through descriptors that it kept open, from a corpus that fitted in
the servers' memory. Real loaders do none of that. It now mixes four kinds of read, and `testing/measure/from-drives`
runs it on a corpus that comes from the drives. On the same code that gave 14 GiB/s before, it gives about 6.

Each loader thread takes the four kinds in turn, one sample each, so they make up equal parts of the bytes:

| Kind | What the thread does for a sample | Who reads like this |
|---|---|---|
| whole | One `pread` with `O_DIRECT` on a shared descriptor | A loader written for speed |
| reopened | `open`, one `pread`, `close` | Python's `open(...).read()` |
| small calls | `open`, consecutive `pread` calls of 32 to 256 KiB, `close` | tar, TFRecord and HDF5 readers |
| mapped | `open`, `mmap` of the whole shard, touch the sample, `munmap`, `close` | `numpy.memmap`, Arrow |

We could have given each thread one kind. But a host's threads draw from one queue, so the quick kinds would have taken
most of the samples and hidden the slow ones. `--access direct` gives the old load, and the fault scripts keep to it so that
their figures stay comparable.

**Bytes fetched for each byte used.** The benchmark must run on any file system, so it cannot ask the mount. It reads the
machine's count of IP bytes received instead. Checkpoints would be counted too, so after the main run each kind runs alone
for a fifth of the time, and that gives both its own rate and its ratio. The first run showed 1.01 for whole reads, 2.15 for
small calls and 2.28 for mappings. A ratio below 1 means that the host's caches served part of the load.

**Keeping the host cold.** A corpus of a few GiB fits in the host's page cache, and 40 PB do not. So a mixed run drops each
sample's pages after use, with `posix_fadvise`, and counts that time as part of the read. It also drops 4 MiB on each side.
Otherwise pages that were read ahead in vain would stay until a later sample used them, and any amount of waste would
show as a ratio of 1.
