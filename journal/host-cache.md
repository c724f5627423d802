# The host's cache: share fetched bytes under the lease, and learn how far to read ahead

**Summary.** Real data loaders open a file for each sample, and read it in small calls or map it. The mount fetched 2.1
to 2.3 bytes for each byte that they used, and eight processes on one host that read the same file fetched it eight
times. Now each host has one cache, whose contents are valid for as long as the lease under which they were fetched. It
records the lengths of each file's sequential runs, and reads a byte ahead only if four in five similar runs went on to
use it. Small calls now fetch 1.05 bytes for each byte used, mappings 1.15 to 1.19, and eight processes that read one
file together fetch it once. In three runs from the drives, the mixed `catena bench train` is 1.8 to 2.3 times as fast
as at `c411024`, in part through the [servers' new read path](server-cache.md).

## Why the old read-ahead wasted half

It kept as much on order as the reader had already consumed, for each handle. That suits a file that is read to its end. A sample of
3 MiB ends with another 3 MiB on order, and the next `open` starts with no knowledge.

| How far to read ahead | Verdict |
|---|---|
| A fixed window | Right for one sample size only. Not built |
| A fifth of what the run has read | Bounds the waste, but every sample and every small file starts with a dozen small fetches. Kept only for a run that outlasts all recorded ones |
| **To where four in five recorded runs got** | Needs no sizes. A random read gets nothing, a small file takes one fetch, and a stream gets 16 MiB |

Runs are compared only with those that began alike: size of the first call, start of the file or not, page read or not. A run's length
leaves out its first call. Otherwise a sample that is read whole would look like the beginning of a longer one.
A file with fewer than twelve such runs is judged by the whole host's, which is what helps when each sample is a file.

## Who fetches ahead

Quiet 32-core machine, `testing/measure/from-drives --gib 2 read --seconds 2 --access ...`, 16 readers, three runs. GiB/s, and the machine's CPU
seconds for each GiB. Whole reads gave 8.6 to 9.8 at 2.0 to 2.3. The alternatives were temporary changes to the constants in `plan.rs`.

| | `calls` | `mmap --reopen --cold` |
|---|---|---|
| Background threads, in steps of half the window (`edf8875`) | 5.6 to 5.7 at 3.2 | 4.2 to 4.5 at 4.3 |
| Background threads, in steps of the whole window | 4.8 to 5.7 at 2.7 to 3.0 | 4.2 to 4.4 at 3.7 to 3.8 |
| The reader that misses fetches the whole window | 5.4 to 5.6 at 2.5 | 4.1 to 4.2 at 3.4 to 3.6 |

**Wrong guess.** We expected overlapping the fetch with the reader to matter most. It gained 4% and cost a quarter more processor time.
Context switches are the largest item in the mount's profile, and the cache's own code is not among the first 75. These drives and
this network have little latency, though, and real ones favour the overlap. So background threads are used while cores are idle, and
for streams; otherwise the reader fetches its own window (`2ebd924`). Sending a request early and receiving it on the reader's
thread would need the chunk client's hedging to outlive a call, and was not built.

The chunk client used to call a chunk *hot* after three reads of any part of it, so every sequential reader made its chunks hot and
spread them over all replicas. Only overlapping reads count now.

## What is kept

A corpus larger than memory should neither flush the cache nor cycle through it, yet the first rank to load a model looks just like a
scan. So everything is admitted while there is room, and then stays at least 10 s. When nothing is that old, a buffer that has been read
is recycled at once. Bytes that are read again later move to a queue that a scan cannot evict. A run that another run is following may
evict early, which lets ranks share a file that is larger than the cache.

**What failed.** The first version made DLIO's unet3d slower: accelerator use in the first epoch was 19% and 24%, against 92% and 93%
with `--cache-mib 0`. A growing cache needs new memory for every fetch, and this virtual machine returns free huge pages to its
hypervisor. Touching them again took 2 s for each GiB, against 0.1 s for pages that it still had. Background threads now fault the
memory in, and the cache grows only as fast as they do unless the bytes are being read a second time. The price is that on such a
machine the first of several ranks, while it is alone, keeps only part of what it reads. The first epoch is now at 67 to 87%, so
growth still costs something there. Later epochs are at 92 to 94%, as on the local disk of this busy machine.

## Results

`testing/measure/from-drives --gib 2 --server OLD --server NEW train`. GiB/s, with bytes fetched for each byte used in brackets.

| | `c411024`, 32 cores | Always in the background, 32 cores | `c411024`, three 8-core machines | `2ebd924`, the same three |
|---|---|---|---|---|
| Mixed | 3.11, 3.82, 3.13 | 6.59, 5.77, 6.18 | 2.26, 1.26, 1.59 | 5.16, 2.22, 3.36 |
| p99.9, ms | 258, 242, 208 | 152, 189, 173 | 155, 279, 237 | 96, 207, 132 |
| Whole reads alone | 10.0, 10.0, 9.0 | 10.7, 10.2, 9.4 | 4.7, 3.0, 4.1 | 9.1, 4.2, 5.6 |
| Small calls alone | 4.0, 4.5, 4.2 (2.1) | 7.3, 6.7, 6.8 (1.06) | 1.9, 1.4, 1.7 (2.1) | 6.8, 3.1, 4.2 (1.05) |
| Mapped alone | 2.5, 2.6, 2.6 (2.3) | 3.4, 3.6, 3.8 (1.18 to 1.22) | 1.5, 1.1, 1.3 (2.2) | 3.8, 1.7, 2.3 (1.15 to 1.19) |
| Mixed, `--max-request-kib 1024` | | 6.04, 5.70, 5.87 | | 5.31, 1.78, 3.22 |

The hosts' caches held a thirtieth of the corpus, which lowers the new bracketed figures by about 0.05.

**Still bad.** With few readers each small call waits for two thread wake-ups. Four readers on 8 cores get 40 to 57% of the rate of whole
reads from small calls, and 28 to 45% from mappings. Random reads of 4 and 64 KiB and random faults are as they were.
`testing/measure/real-programs A B --only ranks-read read-orders tar-shards` measures other orders of reading.
