# A checkpoint's profile

**Summary.** A checkpoint [left half of 32 cores idle](lent-writes.md). On small drives it ran in bursts that used every free core, and between them stood still for up to 150 ms, waiting for [room](room.md).
Meta now gets fresher figures while room is short. **The aims of twice the rate, for many writers and for one in calls of 64 KiB, are missed.** Other work took a third to a half of the machine in every run here.

## Room

Stored bytes count against a limit of a third of the free space until the manager's figure is sure to include them, which took about 350 ms. That caps the rate on a small or nearly full cluster.
The manager now surveys when it is asked, and meta asks every 20 ms while such bytes take over a quarter of its limit.

Checkpoints of 1 GiB on twelve loop drives of 1.4 GB ran at 1.03, 1.60 and 1.54 GiB/s before, and at 1.91, 2.07 and 1.88 after, in turn. The second build also had [threads for a file's only send](poor-links.md). Larger drives should gain less, and were not measured.
Counting stored bytes at a third of their size would remove most of the wait. We did not build it: it gives up the worst case that keeps a buffered write from being dropped.

## Processor time

The drives took 22 to 28 GiB/s from `fio`, which allows a checkpoint 7 to 9. One profile gave, in CPU-s/GiB:

| | |
|---|--:|
| The loop devices' three copies | 0.7 |
| Three copies out of sockets | 0.7 |
| Lending and TCP | 0.6 |
| FUSE's copy and pinning | 0.35 |
| The four checks | 0.25 |
| Making the bytes | 0.2 |

The rest of Catena's code is flat. A byte crosses the memory bus about 24 times when all nodes share a machine, so a bus of 105 GiB/s would allow about 4.4 GiB/s.

## Calls of 64 KiB

A call takes about 135 µs, of which the two copies take 7. Sending the two wake-ups takes 20, and we infer that waiting for them takes 40. None of these was kept:

| | GiB/s |
|---|---|
| As it is | 0.43, 0.44 |
| Spinning for the next call, which the busy machine may have kept off | 0.43, 0.44, 0.45 |
| That, and replying before the copy | 0.48, 0.46, 0.48 |
| One receiver in place of six | 0.35, 0.37, 0.38 |
| Two receivers, and replying before the copy | 0.48, 0.50, 0.48 |

Twice the rate needs writes that stay out of FUSE.
