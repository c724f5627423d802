# Served mappings

**Summary.** Samples that are read through a mapping cost several times what reads do, because FUSE allocates, clears, copies, maps and frees each small page by itself.
Under `catena run`, the mount now takes the faults from the process's userfaultfd, and receives straight into huge pages of a file in memory. It takes them back by punching that file, so a stopped process delays no writer.
Whenever anything is unusual, the library puts the real FUSE mapping back. Mapped samples went from 0.9 to 2.4 GiB/s on four cores, which is about two thirds of the library's whole reads.

The code is in the `mappings` modules of `bypass`, `preload` and `mount/src/bypass`, and in `client/src/read/lent_pages.rs`.

## Where the pages come from

A prototype placed samples of 4.5 MiB in windows of 768 KiB, with eight threads on four cores. A `memcpy` stood for the receive, and nothing was woken. There were three runs in turn.

| | CPU-s/GiB |
|---|---|
| The copy and the loads alone | 0.04, 0.05, 0.05 |
| Mapping parts of a reused pool over the fault | 0.17, 0.22, 0.21 |
| **A sparse tmpfs file of huge pages, and `UFFDIO_CONTINUE`** | 0.28, 0.32, 0.31 |
| `UFFDIO_COPY` | 0.70, 0.76, 0.75 |
| The sparse file with small pages | 1.93, 2.08, 2.10 |

The pool saves 0.1, because it clears no page. But only a thread of the process can map it, so each fault would take four wake-ups in place of two, and the address-space lock for writing.
Those costs were not measured, and the pool was not built in Catena. `UFFDIO_MOVE` and `UFFDIO_COPY` into private memory give pages that the mount cannot take back.
A signal handler does not see the faults of system calls.

The last row shows why FUSE's own path cannot come close: small pages are the cost. An earlier trial got no large folios from FUSE on this kernel, and was not repeated.

## One answer to everything unusual

The library first makes the mapping that the program asked for, and keeps it at another address. That checks the call, and keeps the file open with no descriptor. One `mremap` later puts it in place.
So nothing imitates `mremap`, `mprotect`, `SIGBUS`, a change of the file or a takeover, and a revoked mapping is never filled again.

| What could go wrong | What prevents it |
|---|---|
| Without its userfaultfd, the sparse file reads as zeros | Both sides keep the descriptor until the mappings have been replaced. A child does not inherit the range, and it is unreadable until it is registered |
| A punch during a receive brings a page back with zeros | One thread at a time has a huge page, and checks after its receive that no revocation has begun |
| A late `UFFDIO_CONTINUE` meets another mapping at the same address, even another mount's | A word of shared memory keeps `munmap` waiting for that one call |
| The serving process is frozen or dead | The supervisor empties the file system. Under an older supervisor, nothing is served |

A userfaultfd for user-mode faults needs no privilege, but `write` from an untouched page would give `EFAULT`. The mount could lend every caller `/dev/userfaultfd`.
That would undo the host's `vm.unprivileged_userfaultfd`, so it is left to the device's permissions.

## Measurements

The lab had three servers on tmpfs and three mounts, with 34 MiB in each cache. It shared four cores with the readers, on a machine that was many times overloaded, so only large differences count.

| `catena bench read --data=768M --cold --reopen`, GiB/s | 12 threads | 12 processes |
|---|---|---|
| `--access mmap`, plain | 1.01, 0.80, 0.87 | |
| The same under `catena run` | 2.25, 2.37, 2.56 | 2.28, 2.48, 1.97 |
| `--access buffered` under `catena run` | 3.64, 3.55, 3.78 | 4.29, 3.60, 3.46 |

In profiles, the servers had 36 to 39% of the time, clearing huge pages 6 to 9%, punching them 1.5%, and `munmap` 2%.

| `testing/measure/mapped-programs`, seconds | Plain | `catena run` |
|---|---|---|
| One pass over 384 MiB | 0.65, 0.47, 0.36 | 0.53, 0.36, 0.19 |
| Five passes | 0.52, 0.60, 0.54 | 0.74, 0.67, 0.69 |
| Samples, each mapped anew | 4.54, 3.48, 3.57 | 5.88, 2.51, 2.81 |
| Samples in one mapping, read about seven times over | 2.26, 1.71, 2.02 | 2.47, 1.87, 1.92 |
| 2 KiB pieces, each mapped anew | 1.26, 1.00, 1.96 | 1.04, 1.11, 2.09 |
| The same in one mapping | 1.18, 1.01, 0.88 | 1.04, 1.07, 0.91 |
| Forked workers | 0.45, 0.24, 0.27 | 0.25, 0.25, 0.32 |
| LMDB, 1,024 records of 128 KiB | 0.59, 0.89, 0.51 | 1.03, 1.24, 1.00 |
| Arrow | 0.14, 0.20, 0.16 | 0.17, 0.19, 0.18 |
| Parquet | 0.17, 0.20, 0.93 | 0.17, 0.23, 0.45 |
| safetensors | 0.28, 0.28, 0.32 | 0.26, 0.31, 0.27 |

**Two uses are slower.** Nobody can know that a second pass will come, so repeated passes pay for one served pass before the page cache takes over.
LMDB probably pays for the huge pages of its first records. Such a mapping has since been given up after 6 short runs in place of 16, which was not measured again.

### The two slower uses again

A mapping that is read again now keeps its frames, if it fits in half of the host's limit. On four busy cores, five passes then took 2.32, 0.50 and 0.52 s, against 0.87, 0.60 and 0.60 plain.
We did not trace the slow first run; it was the first to take that much new memory. Samples in one mapping took 1.30, 1.15 and 0.90 s, against 1.33, 1.64 and 1.14.

**LMDB's loss came from the measurement.** Every second run is slower, whichever way it goes, and the library always ran second. In the order plain, run, run, plain, six runs of each took
0.64-1.22 s plain (mean 0.93) and 0.65-1.08 s under `catena run` (mean 0.86). The script now uses that order.

## Wrong guesses

- A mapping at first kept all the pages that the host's limit allowed. One pass then took from 0.25 to 1.16 s, against about 0.5 s through FUSE. The time went to clearing new huge pages, which this virtual machine gives back
  to its hypervisor when they are free. A mapping now keeps only its latest 32 MiB.
- The client's read-ahead learns from the ends of reads, which faults do not show. So windows have [a rule of their own](../crates/mount/src/bypass/mappings/runs.rs), and the client reads ahead of those windows as of any reads.
- A punch during a receive looked like a server's bad bytes. A read that has been cancelled now blames nobody.
  The threads that help with a large read cannot see its cancellation, so they leave the blame to the caller's thread.
