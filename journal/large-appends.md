# Large appends go straight to the chains

**Summary.** Appends to a shared file passed through the metadata service (meta), which takes records of up to 1 MiB. A
larger record needed exclusive ownership of the file, so sixteen hosts fell from 259 appends a second at 1 MiB to 39 at
one byte more. Now meta only orders a record of 512 KiB or more: its host writes the bytes to the storage servers, in
parallel with other hosts, and meta grows the file over the records in order. If an appender dies first, meta drops its
records and blocks its late writes, and the other appenders write theirs again at new offsets. In two runs with drives
in memory, sixteen hosts appending 1 to 16 MiB reached 1.3 and 1.9 GiB/s, against 0.4 and 0.9 before; each fixed size
from 512 KiB to 16 MiB reached 1.9 to 2.5 GiB/s, where a checkpoint reaches about 3. A third run, on a VM that was
starved of processors, was much slower.

## Measurements

    catena lab up /dev/shm/lab --mounts 16
    catena bench checkpoint /dev/shm/lab/mnt/* --writers 16 --checkpoint-size 4G --seconds 3
    catena bench append /dev/shm/lab/mnt/* --writers 16 --size 1M-16M --data 4G --seconds 1

GiB/s in three alternating runs on an otherwise idle 32-core VM, with the drives in memory and every byte checked. In the third runs the VM
waited 54 s and 185 s for its host's processors, against 1 to 10 s in the others.

| Records | `c411024` | `3b48331` |
|---|---|---|
| 100 B (appends a second) | 30,622, 31,161, 8,112 | 29,676, 32,871, 11,872 |
| 64 KiB | 0.95, 0.88, 0.22 | 0.68, 0.88, 0.22 |
| 511 KiB | 0.86, 0.88, 0.23 | 0.83, 0.86, 0.31 |
| 512 KiB | 0.92, 0.69, 0.22 | 2.03, 1.88, 0.64 |
| 1 MiB | 0.90, 0.78, 0.26 | 2.36, 2.14, 0.79 |
| 1 MiB and one byte | 0.70, 0.38, 0.12 | 1.94, 1.86, 0.71 |
| 2 MiB | 0.80, 0.60, 0.12 | 2.50, 2.02, 1.00 |
| 4 MiB | 0.74, 0.69, 0.22 | 2.48, 2.50, 0.99 |
| 16 MiB | 1.01, 1.09, 0.47 | 2.05, 1.97, 1.11 |
| 100 B to 2 MiB | 0.51, 0.39, 0.15 | 1.01, 1.25, 0.35 |
| **1 to 16 MiB** | 0.36, 0.91, 0.74 | 1.29, 1.85, 0.80 |
| Checkpoint | 0.72, 3.12, 2.81 | 0.93, 2.79, 0.79 |

The checkpoint ran first, and its rate was unsteady; we suspect the VM's first use of its memory. Only the second run gives a fair ratio for
1 to 16 MiB: 66%. Against that run's checkpoint, the first run's appends would be 46%. Records under 512 KiB still go through meta, and stay
under 1 GiB/s.

## The options

An appender can die after its offset is assigned, while later appenders' records lie behind it. The file must still have no hole.
We built the last two options. The verdicts on the others are reasoned, not measured.

| Option | Verdict |
|---|---|
| Raise meta's limit to 16 MiB | Every byte crosses meta's one link and its memory, however many servers there are |
| Write the record to scratch chunks first, then assign the offset and copy it into place | A dead appender delays nobody, as meta can finish its copy. But every byte is written twice to three drives, so half of the checkpoint rate is the ceiling |
| Write the record to chunks of its own, and let a layout map byte ranges to them | One write and no waiting. But every reader, overwrite, truncate and repair tool assumes that offset / 4 MiB names a chunk, and a layout would grow by an entry for each record |
| Fill a dead appender's range with zeros, as GFS does | That is a hole |
| Assign the offset, write in place, and return once the record is published | Built first (`403a4de`). Simple, because a cancelled record is just appended again. Slower for records of 1 to 2 MiB |
| **The same, but return once the record is ordered, and keep it until it is published** | Chosen. One write, one commit, and no new stored format |

A chain writes one version of a chunk at a time. With one record of 1 MiB in flight for each of 16 hosts, only four chunks are being
written, and every host then waits for the slowest record ahead of it. Returning early lets each host have 16 MiB in flight.

These are three alternating runs of each design, in memory, as a percentage of the checkpoint rate of the same lab. The load average was 38
to 73 on 32 cores, so they are noisy.

| Records | Return when published | Return when ordered |
|---|---|---|
| 1 MiB | 33, 46, 31 | 45, 40, 36 |
| 2 MiB | 43, 41, 40 | 64, 40, 48 |
| 1 to 16 MiB | 66, 81, 58 | 58, 65, 72 |

That is less than we expected. Mounts then used twice the processor time for each byte at 1 MiB as at 4 MiB: they chose 64 chains twice for
every record, to offer them to meta. A mount now offers the same chains for half a second.

## How it works

1. `OrderDirectAppend` puts an entry with only a length into the file's backlog, the same queue that [orders small records](ordered-appends.md).
   The `write` call returns. From here on, whoever asks for the file's size waits for the record, and the host keeps it and lists it
   for a new leader, exactly as it does a small one.
2. A thread calls `PlaceDirectAppend` for the record's *placement*: its offset and its chunks' chains. Neighbouring records share a chunk, so meta
   names the chain of each new chunk, and whichever writer comes first creates it. Placements are kept only in the leader's memory.
3. The thread writes the pieces and reports them. When the record reaches the front of the backlog, meta binds its chunks, grows the file
   and stores the call's outcome in one commit. If the placement was cancelled, the answer is a new one.

Recovery needed little that was new. Meta already assumed that its own batches could leave bytes past the size, and repaired that by
fencing the last chunk's chain, trimming the chunk and starting a new generation. An appender with a placement is one more such writer.
A late write from a frozen appender meets the fence, or lands in a chunk of the old generation that no layout names and the sweep deletes.

| Event | Consequence | Longest append |
|---|---|---|
| None | | 1.1 s |
| A storage server is killed | The writes wait for the chain's failover | 2.3 s |
| Each of two meta servers is killed in turn | The new leader repairs the end, and unpublished records are written again in their old order | 1.6 s, 2.0 s |
| An appender freezes with records unwritten | The others wait until its lease runs out, as they did for a dead owner. It loses those records and gets `EIO` | 10.5 s |

These are single runs on drives limited to 100 MiB/s, with 15 hosts appending 1 to 16 MiB (four hosts and 3 MB in the last row).

At first a host could have 32 MiB in flight, and a call that found no memory waited until its own record was published. That is a wait for
the whole backlog: on drives of 40 MiB/s, 3.8 s with no fault at all. A call now waits only for its host's oldest record.

**The threshold.** At 128 KiB, records that went straight to the chains reached 0.20 GiB/s under the first design, against 0.76 through meta,
which writes them in batches. Under the second, 256 KiB reached 0.96 and 512 KiB 1.48, against about 0.8. We chose 512 KiB, because a record that goes
through meta has two advantages: its writer's death delays nobody, and it has [its own share of every queue](appends-on-full-links.md).

## Checking it

[Meta's simulation](meta-leases.md#the-simulation) now mixes small records with direct ones that span chunks. Their pieces land in any order, and
sometimes long after their writer gave up. It has two planted bugs, which `make test` requires it to catch: cancelling placements without
a fence, and publishing a record whose writer gave up. `catena-test chaos` has a file to which all hosts append up to 16 MiB at the same
moment, and `catena-test races --large` appends large records too.

The first version had a bug, which the simulation found in 2 of 1,500 seeds. A run of `races` on it also met an `EIO` among truncates. Meta kept
the planned chain of the last, partly filled chunk for the next appender. A truncate then discarded that chunk, the next appender created it
again under its old name, and the collector deleted it. A plan now ends with the last placement.

## What is left

- A small record between two large ones is written by meta only when it reaches the front, so a fine mixture pays one chain write for each change.
- A small record also waits for the large ones ahead of it, which share their queues with checkpoints.
- A file's appenders do not write around a slow drive, as an owner does. They only change to other chains for later chunks.
