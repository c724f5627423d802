# Reads through a preloaded library

**Summary.** A read through FUSE copies each byte twice between cold buffers, pins every page of the caller's, and takes a round trip however small it is.
Under `catena run`, the mount fills a shared window of 512 KiB step by step, while the rest of the answer waits in the socket. The library copies from there,
and serves small calls with no request. The mount keeps every connection, so hedging and retries are the chunk client's own.

**State.** This entry describes commit `3c45cc8b`. [A safe library](safe-library.md) says what commit `900dbf0b` kept of it: neither its mappings nor its `read`. The product has no such library. Lending sockets to callers is left out for good, for the reasons in the table below.

These runs had twelve readers, three mounts and three servers on four cores, beside other load, with `from-drives`' cluster and a corpus of 1 GiB. Each figure is one run, in GiB/s.
They rank the steps, and differences under 15% are noise.

| Step | Whole reads: plain; library | Calls of 32-256 KiB: plain; library |
|---|---|---|
| Each fill is an `ioctl` | 4.3; 4.4, and later 3.5; **2.2** | 2.3; 3.1 |
| Each fill is a read at a reserved offset | 3.7; 3.9 | 1.9; 2.8 |

One Python process that read 10 KiB at a time got 500-620 MiB/s from the plain mount, and 1,550-2,270 with the library.

## The main job misses its target

Three alternating runs of `from-drives train` on a quiet machine of 32 cores, with Linux 6.18. The candidate was ede1dd28, which also serves mappings and has leaner servers.
The last two columns differ only in the library.

| | 01a14f72 | Plain mount | Under `catena run` |
|---|---|---|---|
| Training, GiB/s | 3.33, 5.28, 5.09 | 6.25, 7.30, 6.77 | 7.97, 7.95, 6.80 |
| p99.9, ms | 300, 287, 315 | 255, 209, 231 | 178, 177, 171 |
| CPU-s/GiB, whole machine | 4.17, 3.61, 3.83 | 3.12, 2.83, 3.14 | 2.67, 2.68, 2.83 |
| CPU-s/GiB, servers | 1.13, 1.03, 1.11 | 0.67, 0.58, 0.65 | 0.61, 0.63, 0.69 |
| Whole reads alone, GiB/s | 9.3, 8.7, 9.3 | 10.1, 10.2, 10.2 | 9.9, 10.3, 9.9 |
| Small calls alone | 6.5, 6.7, 6.5 | 6.9, 7.4, 7.2 | 8.4, 8.5, 8.2 |
| Mapped samples alone | 3.2, 3.2, 3.4 | 3.5, 3.8, 3.7 | 6.4, 6.8, 6.7 |

The medians are 1.56 and 1.33 times the release's, against targets of 2.5 and 1.4. **The library gains nothing on whole reads**, which stop near 10 GiB/s on both paths.
[A later entry](memory-crossings.md) traces that limit to the memory, and widens the window. On another, loaded machine, 32 readers got 11.6 GiB/s and 96 got 13.4.
There the copy out of the window cost nearly as much as the copy out of the socket (5.2% and 5.8% of all time), so the small window saves less than we expected.
The two threads run on different cores, and the caller's buffer is cold. Keeping them on one core is untried.

## Who receives the bytes

Only the last of these was built in Catena. The others' costs are those of bare prototypes, or estimates.

| Design | For | Against |
|---|---|---|
| Each process has connections, or borrows them | One copy: 0.52-0.56 CPU-s/GiB in a prototype | A process can keep a socket, so none can be lent twice. A hundred loaders on each of 3,000 hosts would give each server 300,000 connections. Servers would need rights for each file, and encrypted lanes cannot be lent |
| The mount splices into a pipe | One copy | On loopback the pipe holds the server's own pages, and `tee` would keep them while they are reused for other users' files. The library would have to verify the bytes |
| The mount uses `process_vm_writev` | No second wake-up | It pins pages as FUSE does, and a late write can reach a caller that has moved on |
| A window as long as the call | Simple | Both copies miss the processor's cache: 0.72 CPU-s/GiB against 0.66 in a prototype |
| **A small window** | Works with the host's cache and with encryption. A process can spoil only itself | One more copy, and a round trip for each step |

## How the library reaches the mount

A Unix socket needs a path inside each container, a descriptor that the program may close, and a thread in the mount. A FUSE request on the program's own descriptor needs none of those,
and the kernel vouches for the open file. Interrupts, crashes and upgrades then work as for any read.

**Our wrong guess was that an `ioctl` would be cheap.** `fuse_do_ioctl` allocates an array for the mount's largest request, 64 KiB or more, in one piece.
Once the machine's memory was fragmented, compacting it for that took over a fifth of all processor time. So only the greeting and the opening of a window are `ioctl`s.
`F_OFD_GETLK` could have rung the bell too, but a read also brings the descriptor's flags, and the kernel's check that it may be read.

## No table of descriptors

Following `open`, `dup` and `close` misses `fclose`, `close_range`, io_uring and raw system calls, and one miss would give another file's bytes.
Each call instead makes one `statx` with `AT_STATX_DONT_SYNC`, which sends no request. Other descriptors are looked at once in 32 small calls.

The position stays in the kernel. `read` copies first and then moves it with a relative `lseek`. If another reader has moved it meanwhile, the call reads the range that it has thus claimed.
Near the end of the file it may claim too much, and gives that back with a second `lseek`. So while two readers race at the end, the position can be past it for a moment.

## Ending a loan

| Option | Why not |
|---|---|
| Loans that only expire | Each writer would wait for them |
| Ask the process | A stopped one would hold up the writer |
| A word alone | A frozen or dead mount clears none |
| **A word, and 20 ms** | A successor waits those 20 ms. The library times them on its own clock, so a time namespace does no harm |

## Python's read proxy

The proxy stays, since it serves hosts that have no mount. It now makes the same loans for small reads in a row. Reads of 10 KiB got 470, 588 and 605 MiB/s, beside 498, 592 and 615 from the plain mount.
