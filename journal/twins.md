# Mapping a twin

**State.** The code of this entry is only in commit `900dbf0b`, which was never released. The wider window for page faults is in the product.

**Summary.** The kernel drops all of a file's pages at each `mmap`, including those that another loader has just fetched. Under `catena run` the library now maps
a *twin*, a second open of the file without direct I/O, which keeps them. Files with long runs of faults also get a window of 512 KiB.
Together these took mapped samples from 3.5 to 4.6 GiB/s, and the plain mount gains 7% from the window. **The aim of three times is missed, and small calls on the plain mount are no faster.**

The code is `preload/src/mappings.rs`, `mount/src/kernel/twins.rs` and `mount/src/kernel/windows.rs`.

## The problem

Mapped samples are [the slowest kind](loader-bottlenecks.md). A profile on four cores showed no costly function of Catena's: 20% was the kernel's three copies, and most of the rest its work for each 4 KiB page.
On 32 cores more than half of the machine is idle. By our reading of the kernel, the drop in `mmap` waits for the other loaders' pages that are being read, and it holds its process's memory lock meanwhile.

## The design

Only the library knows that a descriptor is about to be mapped. [Without direct I/O a `read` could be torn](mapped-reads.md#what-mmap-drops), so we found no such design for the plain mount.

The library announces the twin by an `ioctl` on the original, opens `/proc/thread-self/fd/N` with flags that mean nothing for a reader, maps that, and closes it. After any failure it maps the original.
That needs no privilege, and costs three more requests. The twin has the inode's one page cache, so leases, drops and pauses apply to it as to any mapping.

| Trap | Answer |
|---|---|
| A program happens to use those flags | Without an announcement by the same thread, it gets direct I/O |
| `mprotect` to writable | Only read-only descriptors get twins, so the kernel decides alike for both |
| Closing the twin drops the process's POSIX locks | A twin is not flushed. Nor is one made while the host has a lock on the file |
| A mapping keeps its open file's `flock`, even one that is taken later | An original that is closed with a lock is released with its last twin. The link is in the recovery table |
| A rollback | A twin has a handle of its own, which 0.3.0 serves. Sharing the original's would have been simpler, but its first release would end both. 0.3.0 does not know the link: see the changelog |

## Measurements

A 32-core AMD EPYC VM with Linux 6.18, the drives of `testing/measure/from-drives --gib 4`, and `read --access KIND --readers N --reopen --cold --seconds 2`, with every byte checked.
One trial binary had a switch for each change, and the variants took turns, three times. The final code was not timed. Figures are GiB/s.

The first series was quiet. Its twin was a prototype with no `ioctl`.

| Mapped, 32 readers | | Fetched for each byte used |
|---|---|---|
| Unchanged | 3.39, 3.54, 3.71 | 1.16 |
| **A window of 512 KiB** | 3.64, 3.78, 3.83 | 1.27 |
| 1 MiB | 3.19, 3.41, 3.54 | 1.50 |
| 512 KiB, and the mount fetches up to 2 MiB ahead in the background | 3.49, 3.72, 3.76 | 1.38 |
| **A twin** | 4.22, 4.22, 4.26 | 1.14 |
| **A twin and 512 KiB** | 4.56, 4.53, 4.67 | 1.22 |
| A twin and 1 MiB | 4.36, 4.63, 4.68 | 1.43 |

| Small calls, 32 readers | | CPU-s/GiB |
|---|---|---|
| Unchanged | 6.74, 7.01, 7.13 | 3.05 |
| Nothing is fetched in the background, and at most 1 MiB ahead | 6.91, 6.89, 7.09 | 3.07 |
| Always in the background, in steps of 1 MiB | 6.83, 6.59, 6.81 | 3.60 |
| 16 receivers, which poll after each small call | 6.86, 6.80, 6.82 | 3.16 |

The second series used the real library. **Other tenants took much of the machine, above all in the first round**, so trust only what all rounds agree on.

| | Mapped, 32 readers | All kinds in turn, 32 readers |
|---|---|---|
| The plain mount | 2.09, 3.40, 3.41 | 3.78, 6.71, 6.66 |
| The library with no twin | | 3.37, 7.17, 7.19 |
| With twins | 3.58, 2.94, 3.47 | |
| **And `MADV_DONTNEED` before `munmap`**, which clears the page tables without keeping other threads from mapping | 4.00, 3.44, 4.09 | 4.03, 7.50, 7.80 |
| **And 512 KiB** | 3.33, 3.64, 4.55 | 5.36, 8.24, 8.79 |
| And fetching ahead of faults on spare cores | 3.40, 3.68, 4.27 | 6.38, 7.52, 8.71 |

## Not kept

**Fetching ahead of faults on spare cores** is one line: `is_hand_off_cheap` in `data_cache/plan.rs` loses its test of the handle. Four mapped readers went from 1.39, 1.53 and 1.48 to 1.48, 1.85 and 1.78, for a quarter more processor time.
With 512 KiB they fetched 1.37 bytes for each used. Six readers of all kinds gained 2 to 6%, and 32 lost 2 to 4% in the two quieter rounds. That is no gain overall.

**Wrong guess.** Any close of a file records its runs of page reads as finished, so we expected the predicted lengths to be too short. Waiting 30 ms first changed nothing.

Large folios are still not a FUSE server's to ask for. Taking `MADV_WILLNEED` as the sample's range was not built.

## The roofline

The same benchmark on tmpfs, with no Catena, [gives 6.1 to 6.6 GiB/s](loader-bottlenecks.md#mapped-samples), because its 32 loaders share one address space. We reach about 70% of that, at 4 CPU-s for each GiB.
Three times the old rate would take loaders that are processes, and less work for each page.
