# The end of a file that many hosts write

**Summary.** The metadata service (meta) stores a file's size and the storage servers store its bytes, so no single step
can change both. Yet when many hosts extend one file, and some die halfway, a reader must never see part of a write. So
a writer reserves its range at meta, writes the bytes, and only then grows the file; appends go through the meta leader,
which writes them in batches. In three runs on a busy machine, 64 mounts made 9.9 to 19 times as many appends a second
as two. The entry also covers truncation and garbage collection. Appends have since
[stopped waiting for the disk](ordered-appends.md), and sequential writers of one file now
[buffer under range leases](range-leases.md).

**Problem.** Meta owns the size and the chains own the bytes, so no step changes both. Many hosts write unaligned slices of one
checkpoint, append to one log, and die halfway; a reader must see no torn write and no debris.

| Writing past the end | Verdict |
|---|---|
| Grow, then patch | Readers see zeros that nobody wrote |
| Patch, then grow | Another host's smaller growth can put the size inside the write, and show half of it |
| Send the bytes through meta | Right, but one process would carry a whole checkpoint |
| **Reserve the range, patch, grow** | Chosen. Reservations never overlap, so the size never rests inside one. Two commits for a write that extends the file, none for one inside it |

A write that starts inside the file and ends past it takes ownership instead; slices never do that. *What we missed:* a
reader that learns the size, and reads after the file has grown, can still cut a later overwrite in two. The client now confirms the size
after a short read. `catena-test chaos` then found the same tear inside one mount, between an owner's reader and its writer.

**Appends** go through the leader, which writes each batch past the end and commits the size together with the calls'
identities. A durable mark comes first, so that its successor knows to fence the last chunk before it appends. (Since
then an append [no longer waits for its batch](ordered-appends.md); the figures here are from before.)

At first each batch waited for the commit of the one before. It need not: if that commit is lost, both lie past the size.
`catena bench append MOUNT... --writers N --seconds 3`, one writer a mount, on `lab up --etcd --mounts 64`, on disk, alternately.
Over 120 other threads wanted the 32 cores, so take the ratios and not the rates.

| Appends a second | 2 mounts | 64 mounts |
|---|---|---|
| Write after the last commit (as in 8bbc164) | 300, 340, 148 | 3,260, 2,899, 3,178 |
| **Write during it** | 290, 224, 338 | 2,864, 4,249, 4,341 |

It was faster in two runs of three with 64 mounts, and no different with two. Sixty-four reached 9.9, 19 and 13 times the rate of two.
Writers on *one* mount did not gain: 64 of them on four mounts made 352 a second against 294 for two, probably because the kernel lets one append
at a time into a file.

## An append that waited 3.2 s for a 2.1 s lease

We guessed at timeouts and back-offs in series. There were none: with the lab in memory, `catena bench train --gibps 0.5` and a server killed,
the longest append took 2.07 to 2.17 s (four runs in which its chain was hit). On a busy disk, beside a 1 GiB checkpoint, it took up to 3.8 s.
Timers in each layer showed where. The manager committed the eviction within 60 ms of its verdict. Each append then waited for two syncs of
200 to 300 ms: the batch before it, and its own. And the kernel lets the four appenders of a mount in one at a time, so the run whose longest call
inside the mount took 2.5 s reported 3.8 s. With `--hosts 2`, one appender to a mount, both said 2.17 s.

One wait was ours: a small write queued for up to 490 ms behind 4 MiB ones for a storage server's memory. With a first version of the queue that small writes now have,
none waited 150 ms there in eight more runs. The kernel's queue remains. All these figures are from a machine that was doing much else.

## Truncation without a copy

The first design gave a truncated file a fresh copy of its boundary chunk. That reads and writes up to 4 MiB, and fails on full
drives, which is when people truncate. But a lost writer needs "fence, then clear what lies past the size" anyway. So truncation is one commit with no chunk I/O, which records that the file has a *dirty tail*: bytes past its size. The
file can be read at once. Before it next grows, meta fences that one chain and trims the chunk in place, which takes two
small writes. The cost is that growth waits if that chain takes no writes, where a copy could have gone elsewhere. We
did not build the copy.

## Collection

A chunk is garbage once no layout names it and its generation is closed, and neither is ever undone. So deletion needs no
coordination with readers or later leaders; a reader with an old layout meets a missing chunk, never wrong bytes. Chunks that a commit
unbinds are listed in that commit. Those that no commit ever named could be found by having owners declare each chain before they use it, which
would put a commit in front of every hedge. Instead a sweep reads the chains' indexes: at once for a file whose writer was lost, and at up
to 100,000 chunks a second for the whole volume. For 10^10 chunks in one volume that would be over a day (extrapolated).
