# A queue for each drive

**Summary.** One hung drive took all 1,024 connection threads of its server within 9 s, and so stopped the other eleven
drives. Also, a busy drive served reads, checkpoint writes and repair in their order of arrival, so the kind of work
with the most threads won. We added two limits, neither of which has threads of its own: the server shares its
connection threads among its drives (`storage/src/admission.rs`), and each drive has an I/O queue that orders four
classes of work by weight (`chunks/src/queue/`). A request over a limit is answered `Busy` at once, and the reader goes
to another replica. With 600 readers and one of 48 drives hung, that drive's server now has about 110 threads, of which
64 are stuck at the device. The cluster serves the same 6,000 reads a second as before the fault, with a p99 under
0.5 ms.

## Threads

A request runs on its connection's thread, and can block on its drive in the index, behind a replica's lock, in the write budget or at
the device. A limit at the device alone would miss most of those places, so the limit is at the entrance.

| Option | Verdict |
|---|---|
| A pool of threads for each drive | Not built. Every read would pay for two hand-offs between threads |
| A fixed twelfth of the threads for each drive | Not built. One drive with a hot chunk, or with readers on slow links, would refuse requests on an idle server |
| **A share may grow to a quarter of the threads that are still free** | Chosen. One share alone gets 820 of 4,096. Behind eight blocked shares, a ninth still gets over 128 |

Each drive has one share for reads, and one each for small and large writes at each hop of a chain. Hops are kept apart because a
write waits for the next hop: if the writes that wait at the middle could take the threads of the tail, two servers could block each other.

### Limited clients

At first all clients were counted together. A client that was limited to one volume could then fill a drive's share with 820 reads whose answers
it did not take, and every other client got `Busy` from that drive. Now each set of limited credentials is counted apart in every share, and may hold
at most half of the server's threads over all shares. Unlimited credentials take no lock for this. Limited ones take two, each for one change to a small map.

Our first rule let a limited set hold as many threads as the share had left. A unit test defeated it: the client fills one share while the server is idle,
and then the other drives' shares. That lowers every share's limit to below what it already holds in the first. The cap over all shares is needed for a similar
reason: filling sixty shares in turn, each to a fifth of what is free, leaves nothing. Several hostile sets together can still do that, each taking half of the rest.

## The I/O queue

The queue replaces [the write window](slow-disks.md), and keeps its idea: the device is given what it can finish in 40 ms, because
nothing can overtake a request once the device has it. The window is now computed from the bytes finished in each 80 ms of busy time.
The latency of the latest write, which it used before, would let one descheduled reader shrink it to its minimum.

Below the window a request starts at once. On an NVMe drive the window is about 280 MiB, so requests wait only when the drive is saturated.
Then the classes take turns:

| Class | Weight | Share when all but small writes are waiting | May pass a full window |
|---|--:|--:|---|
| Reads that miss memory | 8 | 73% | Up to half its size |
| Small writes | 2 | | Up to an eighth |
| Large writes | 2 | 18% | No |
| Repair and scrubbing | 1 | 9% | No |

The weights follow [the target](job-and-target.md): a drive reads 0.7 GB/s for training and writes 0.26 for a checkpoint. A class that is alone gets
the whole drive. Reads and small writes may pass a full window because a large write holds its place until it is synced, and a drive
with a slow sync still has bandwidth for them. Background copies and scrubs still wait for a gap between clients' requests before they queue.

A read is refused if 256 are waiting, or if the device has finished nothing for a second. The exception is a drive with no read at the device,
so that a very slow drive with the last copy of a chunk can still be read. Writes are never refused by the queue: no other drive can do
them, and the write budget bounds their number.

### What the shares cost

Twelve drives throttled to 50 MiB/s, training at 70% of their sum, and one checkpoint of 384 MiB. Three alternating runs, at a load of over 200:

| | Accelerators busy | Checkpoint, s | Read p99, ms | Slowest append, ms |
|---|---|---|---|---|
| `c411024` | 96.6, 100, 99.3% | 4.9, 5.0, 5.0 | 575, 579, 583 | 788, 1,049, 539 |
| With the queue | 100, 100, 99.9% | 6.3, 6.4, 6.4 | 688, 684, 679 | 474, 496, 521 |

The checkpoint pays for the reads' share, as intended. The reads' p99 rose, which we did not expect and have not explained.

    catena lab up DIR --drive-mibps 50
    catena bench train DIR/mnt/* --access direct --data 512M --hosts 8 --seconds 15 --checkpoint-size 384M --checkpoint-every 30 --gibps 0.41

`catena_drive_waiting` and `catena_drive_oldest_wait_seconds` show the queue, and `catena_storage_refusals_total{reason="busy"}` counts refusals.
