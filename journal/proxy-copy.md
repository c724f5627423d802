# The read proxy's extra copy

**Summary.** A Python loader that reads through its host's [read proxy](read-proxy.md) copies every byte out of shared
memory, and that copy is nearly all that the proxy adds to a large read. We did not remove the copy, but batches of
32 MiB or more now make it with non-temporal stores, which bypass the processor's cache. That lowers the host's cost
from 0.58 to 0.48 CPU-seconds per GiB (medians of nine, from the servers' memory). A loader with a client of its own
costs 0.38, so **half of the extra cost remains**. The machine was too busy to show a change in throughput.

## The result

Batches of 32 reads of 1-8 MiB on eight threads, from 512 MiB of random data in the servers' memory, with every byte checked. The three were run in turn three times,
for nine measurements each, on 32 cores at a load of 80 to 110. Medians, with the range:

| | GiB/s for one process | CPU-s for each GiB, loader and proxy together |
|---|---|---|
| Through the proxy, before | 10.9 (5.6 to 12.8) | 0.58 (0.54 to 0.64) |
| Through the proxy, now | 12.1 (7.9 to 15.4) | 0.48 (0.44 to 0.57) |
| The loader's own client | 14.0 (8.6 to 19.5) | 0.38 (0.36 to 0.47) |

    catena lab up /tmp/lab --servers 3 --drives 1 --mounts 1 --cache-mib 600
    scripts/python testing/measure/measure-python.py /tmp/lab reads --shard-mib 64 --cache-mib 16 --seconds 0.7 --proxy

Leave out `--proxy` for the last row. With these sizes the mount serves everything from its cache, so ignore its columns. An earlier series had the same CPU figures within 0.03,
but its median throughput was lower after the change than before (9.1 against 10.1 GiB/s). Some of its CPU figures were negative, because the script lost the time of a
proxy that ended during a run. The script no longer does.

## Where the time goes

In a profile of the loader, nearly all of a read is `memmove`. To see what any design without that copy could gain, we built a loader that skips it, and so returns wrong bytes.
Five alternating runs each of the same load, in CPU-s for each GiB:

| | Loader | Proxy | Together | GiB/s |
|---|---|---|---|---|
| Own client | 0.35 | | 0.36 | 11.2 to 20.9 |
| `memcpy`, as before | 0.17 | 0.35 | 0.54 | 5.9 to 14.3 |
| `memcpy` on 16 threads, to overlap more copies with fetches | 0.22 | 0.41 | 0.62 | 6.7 to 15.8 |
| Non-temporal stores | 0.13 | 0.36 | 0.48 | 5.3 to 13.2 |
| No copy | 0.01 | 0.28 | 0.30 | 8.9 to 19.1 |

The socket and the hand-over between the processes therefore cost little. An ordinary store loads its cache line before it overwrites it, and a non-temporal store does not.
Copying 4 MiB that another process had just written into cold memory took 0.13 to 0.15 CPU-s for each GiB with `memcpy`, 0.08 with 16-byte non-temporal stores, and 0.07 with
32-byte ones. Prefetching the source gained nothing.

## Why only large batches

Non-temporal stores leave the bytes in main memory, so a loader that would have found them in the processor's cache pays later. We therefore also counted the first use of the
bytes, which here is their check. CPU-s for each GiB, medians of five:

| Batch | `memcpy`: read + first use | Non-temporal: read + first use |
|---|---|---|
| One read of 1-8 MiB | 0.44 + 0.19 | 0.46 + 0.23 |
| 4 reads, 6 MiB in all | 0.61 + 0.21 | 0.60 + 0.22 |
| 8 reads, 32 MiB in all | 0.59 + 0.21 | 0.53 + 0.22 |
| 32 reads, 144 MiB in all | 0.54 + 0.18 | 0.48 + 0.18 |
| The same into new `bytes` (`read_ranges`) | 0.61 + 0.20 | 0.59 + 0.20 |

Our first version chose by the length of each read, which made single reads dearer. The limit of 32 MiB comes from this one processor, a Xeon with 260 MiB of shared cache.
Processors without AVX use `memcpy`. The messages, leases and ownership of the window are unchanged.

## Designs that would remove the copy

None was built. The row "No copy" bounds their gain.

| Design | Why not |
|---|---|
| Return views that lie in shared memory until they are freed | `read_into` fills the caller's memory and `read_ranges` returns `bytes`, so no existing caller gains, nor one that then copies the views into a tensor. Memory that was lent during a `fork` could never be reused. It is the one to try next, for loaders that decode in place |
| The proxy fills a buffer that the loader allocated in shared memory | After Ctrl-C the proxy could still write into a buffer that the loader has reused. Forked workers would also share their parent's buffer without knowing it |
| The proxy supplies layouts and leases, and the loader fetches | Every loader would again connect to every storage server: 46 million handshakes for each epoch |

## A wrong first measurement

Our first runs showed the proxy costing less than an own client. Their 512 MiB fitted in the proxy's cache of 1 GiB, so nothing was fetched; hence `--cache-mib 16` above.
They did show that a cached byte is copied twice, into the window and out of it. A cache in shared memory would save one of those copies.
