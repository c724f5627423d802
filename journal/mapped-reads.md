# Reading through mappings

**Summary.** Every `open` dropped a file's pages from the kernel's cache for all processes, and every page fault fetched
128 KiB, whatever the program used. Now pages outlast an `open` for as long as the host's lease on the file does, and
the mount fits the kernel's read-ahead to each file. The mount's own cache refills the pages that the kernel drops at
each `mmap`. In three runs on quiet 8-core VMs, a warm mapping kept 98% of its throughput beside a process that opens
the file, where it had kept 2%. **Two aims are missed:** a new mapping for each batch is 2.2 times as fast as before,
not 5, and mapped samples from the drives reach 35% of the throughput of whole reads, not 40%.

## Keeping pages across `open`

An `open` is answered with `FOPEN_KEEP_CACHE` if the host holds the file's cached lease, its session is valid, and no drop of the file's pages is unfinished. Otherwise the
kernel drops them before `open` returns, as it always did. So a mapping is still current after any `open`, even if the mount has just been frozen past its lease.

We first meant to remember at `open` that pages were stale, and leave closed files alone. But the mount cannot see when the kernel has acted on that answer, so a second
`open` could keep pages that the first had yet to drop. The end of a lease now drops the pages of closed files too.

## What `mmap` drops

The kernel drops all of a file's pages at each `mmap` of a descriptor that is open for direct I/O, and nothing in FUSE prevents it.

| Option | Verdict |
|---|---|
| Open without `FOPEN_DIRECT_IO` | `read` would go through the page cache too, and could return a chunk that is part old and part new. Not built |
| Pass only the mapping through to a second FUSE connection | [Ruled out before](large-reads.md#mapped-files). Not built |
| Push pages ahead of faults with `FUSE_NOTIFY_STORE` | It overwrites pages that are present and can raise the file's size, so a push that is late for its lease shows old bytes. It also waits for locked pages, so a mount that is killed during a push might never exit. Not built |
| Large folios | We know of no way for a FUSE server to ask for them |
| **Refill from the mount's cache, and read less around each fault** | Chosen |

## A read-ahead window for each file

Refilling from the cache was not enough, because the kernel spends most of a fault on allocating and freeing 32 pages. With `read_ahead_kb` set by hand, the second pass of
`memmap-per-batch` read 1,335 samples a second at 128 KiB, 11,449 at 32 and 13,540 at 16 (one run each, on a very busy machine). But a narrow window
[slows large samples](fuse-adapter.md#read-ahead-for-mappings), and the setting is for the whole mount.

The kernel copies the setting into each file as it is opened. So the mount records how far each file's runs of page reads go, and changes the setting just before it answers an
`open`: 16 to 64 KiB for short runs, 256 KiB for runs of 2 MiB or more, and the operator's value otherwise. A mistake costs only time. The limits are that it needs a writable `/sys`,
and that a descriptor keeps the window with which it was opened. The code is `mount/src/kernel/windows.rs`.

| Window for 1-8 MiB samples, KiB | GiB/s with 6 readers, with 12 | Fetched for each byte used |
|---|---|---|
| 128 | 1.93, 2.02 | 1.15 |
| **256** | 2.09, 1.91 | 1.21 |
| 512 | 2.13, 2.01 | 1.36 |

On these eight cores the width hardly matters. We kept 256 on the weak evidence of one run on a busy 32-core machine, where it gave 1.89 GiB/s against 1.25.

## Results

Three runs of each version in turn, on quiet virtual machines of eight cores:

    testing/measure/real-programs A B --only warm-memmap memmap-per-batch
    unshare -n sh -c 'ip link set lo up; testing/measure/from-drives --server OLD --server NEW --repeats 3 --gib 3 read --access mmap --reopen --cold'

| | c411024 | Now |
|---|---|---|
| Warm mapping alone, samples/s | 240,000, 343,000, 342,000 | 326,000, 350,000, 350,000 |
| The same beside a process that opens the file | 4,500, 5,300, 4,900 | 320,000, 348,000, 351,000 |
| New mapping for each batch, first pass, samples/s | 2,190, 3,044, 2,873 | 3,092, 3,293, 3,337 |
| Second pass | 2,413, 3,065, 2,915 | 5,952, 6,580, 6,579 |
| MiB fetched in the first pass, and in the second | 915, 915 | 240, 0.02 |
| Mapped samples of 1-8 MiB from the drives, GiB/s | 1.09, 1.08, 1.04 | 1.94, 1.64, 1.89 |
| Fetched for each byte used | 2.27 | 1.21 |
| The same samples read whole (`--access direct`), GiB/s | 3.53, 3.92, 3.81 | 5.46, 5.23, 5.50 |
| Mapped samples of 4 KiB from the drives (`--size 4K`), a second | 6,491, 6,679, 5,974 | 7,835, 6,948, 7,039 |

The second pass is limited by one round trip to the mount for each sample. On a busy 32-core machine it was 5.2, 3.1 and 1.3 times as fast as c411024. Mapped samples cost 3.2 processor-seconds
a GiB against 1.4 for whole reads, and a profile shows the difference spread over the kernel's work for each 4 KiB page. On the busy machine, eight ranks now fetch a Hugging Face data set 1.0 times (2.1-2.7 before),
and four ranks a safetensors file 1.0 times (3.2-3.5 before).

## Checking it

Chaos has a `mappings` workload, and `resize` and `checkpoint` have readers that map their files. Races reads through mappings too, and `--faults pause` freezes a mount past its lease. We planted bugs one at a time:

| Planted | `catena-test chaos --workloads mappings --seed 1` | `catena-test races` |
|---|---|---|
| Every `open` keeps the pages | Found in a run of 25 s | Found after 4.6 s |
| The end of a lease drops no pages | Found in 25 s | **Missed** in 40 s: its files are rarely quiet enough for a cached lease |
| Write-back sends whole pages | Found in 25 s | It makes no stores |
| A lease is trusted after it has run out | Found in 100 s with `--faults pause --on mount`, and in 60 s with `cut,split` | **Missed** in 70 s with `--faults pause` |

The first version of the workload missed three of these. A host's own writes refreshed its pages, or took away the lease that should have gone stale. A write that no watcher ever saw was excused as
lost. And every read of a frozen mount began before the other host's write, so old bytes were a right answer; some watchers now rest for long enough to begin late in a pause.

The first version of races hung. `mmap` waits for the mount while it holds its process's memory lock, and the mount was waiting for the relay in that same process. Each mount's mappings now live in a process of their own.
