# Checkpoints: the processor's share, and a slow disk that passed for a cut

**Summary.** Checkpoints ran at the disk's throughput from the start, but cost about 9 CPU-seconds per GiB for three
copies. Sending pages with `vmsplice`, checksumming each block as it arrives and making TLS handshakes cheaper cut that
to 4.5-6.2 (three runs, one disk). A second round reached 3.8 to 4.4, and [a later entry](checkpoint-cost.md) continues
from there. We also found why one run in three collapsed to 0.17 GiB/s: a replica waited for a stalled disk while it
held its lock, so its neighbours reported a network partition. Disk space is now reserved before that lock is taken.

Eight writers, buffered 4 MiB writes and an fsync, on a default lab on one ext4 disk; a quiet 32-core AMD EPYC VM.
Old and new ran alternately, three times each. CPU is the whole machine's, for all three copies.

## Where 9 CPU-s for each GiB went

The rate was the disk's from the start, but the cost was not. `perf` showed copies into sockets (12%), copies out of them
(13%), checksums of memory that had already left the cache (10%), clearing fresh buffers (15%) and TLS handshakes (11%).

| Change | Why |
|---|---|
| Lend pages to the socket with `vmsplice` | Removes three of the eight copies. A sender that gives up may change bytes in flight; we relied on their checksums to fail. That [was wrong](bugs/abandoned-write-stored-another-files-bytes.md), and writes are copied again |
| Check each block as it arrives | It is still in the second-level cache |
| Cheaper handshakes | Each write in flight has a lane of its own, so a burst opens hundreds |

| | first GiB: GiB/s | CPU-s/GiB | second GiB: GiB/s | CPU-s/GiB |
|---|---|---|---|---|
| Before | 1.11, 0.17, 1.13 | 10.3, 11.6, 9.8 | 1.34, 0.15, 1.25 | 7.6, 9.9, 7.5 |
| After | 1.30, 1.35, 1.25 | 6.1, 5.9, 6.2 | 1.45, 1.46, 1.42 | 4.7, 4.5, 4.8 |

A wrong guess is in the second row: we blamed the handshake's signatures and moved to Ed25519, and the profile barely
changed. It was the key exchange, which our TLS library starts with P-384. X25519 came afterwards.

## The run at 0.17 GiB/s

One run in three collapsed, always when the host's disk stalled. The manager's log had "two servers cannot reach each
other", on loopback. A replica reserved space under its lock; reserving could call `fallocate`; that waited for the file
system's journal; the target's one mail thread waited for the lock; so probes went unanswered, members were evicted, and
resync added to the load on a disk that was already stuck. Reads of the chain waited for the same lock.

Space is now reserved before the lock is taken, and the network thread answers probes by itself unless the target has
been stuck for ten seconds. A slow disk is a matter for [demotion](slow-disks.md), which compares it with its peers.

## A second look: counting what each byte goes through

From here on the command is `testing/measure/checkpoints`, on the same kind of VM. Whole-machine profile of `fio` writing 2 GiB with eight threads, at `00316b4`:

| Step | CPU-s/GiB | |
|---|---|---|
| The kernel copies the call into the mount | 0.25 | FUSE always copies a caller's pages, even to a pipe |
| The mount copies it into a chunk | 0.14 | Could go, but the kernel would then copy into cold memory, on the writer's time. Not built |
| Three servers copy it out of their sockets | 0.44 | Splicing it to the drive would leave it unchecked |
| Four checksums | 0.35 | The writer's, and one by each server of what it stores |
| Sending, direct writes, the protocol, and above all wake-ups | 1.8 | About 165 context switches for each chunk |
| `fio` itself | 0.34 | |

So copies and checksums were a third of the cost, and we went after the rest.

| Change | Why |
|---|---|
| Offer X25519 alone (`00316b4`) | We had put it first and believed that was the end of P-384. But a listener picks by its own ranking, so every handshake still paid for it, and for an extra round trip |
| A write that has waited long looks around every 40 ms, not 10 (`7f64b19`) | 26 of those switches were senders with nothing to do |
| A write's bytes are received on a huge page (`9a10bb4`) | Each page was copied in two steps, and 4 MiB took 6 MiB of the budget |
| Twelve senders in place of 32 | 3.4 and 3.6 CPU-s/GiB against 3.8, but 0.88 and 1.24 GiB/s against 1.33 and 1.07. Not kept |

| A checkpoint after reads, on the disk | GiB/s | Of a third of what `fio` writes to the bare disk | CPU-s/GiB |
|---|---|---|---|
| Two runs, and one on a busy host | 1.33, 1.07, 1.03 | 129%, 97%, 199% | 3.8, 3.8, 4.4 |

That was the disk's rate, but not yet the 3.3 CPU-s that would be a third of the best peer's: see [the third look](checkpoint-cost.md). The middle two changes are too small to show
between hosts, which differ by more: an earlier one gave 3.3 to 4.0 without them. What is left is mostly the chain's small messages, which cross three threads each.

## One thread

With the drives on tmpfs, a lone writer's median call was far quicker than its mean. We took the long ones for waits behind a thread with a chunk to move,
woken on the same core. Such threads now ask for long time slices, which lets whoever wakes go first (`f018c0d`). `testing/measure/checkpoints one-thread --directory /dev/shm
--mib 1536`, GiB/s, in turn; the first run of each was on a busy host:

| | 4 MiB calls, first file | Second file | 1 MiB | 64 KiB |
|---|---|---|---|---|
| Before | 1.42, 1.70, 1.94 | 0.95, 1.93, 1.91 | 1.06, 1.45, 1.43 | 0.51, 0.48, 0.44 |
| Long slices | 1.52, 1.98, 1.84 | 1.16, 2.05, 2.16 | 1.67, 1.59, 1.70 | 0.45, 0.46, 0.48 |

Three other guesses gave nothing, in two runs each: `SCHED_BATCH` for senders and disk threads, no preallocation on tmpfs, and answering 64 KiB writes before copying them.

**64 KiB writes reach a quarter to a third of the rate, not half.** Each is a trip through FUSE, and the cost is waking two idle virtual cores: on another VM the median call took
58 to 73 µs with idle cores, and 26 to 30 µs with none. Only the kernel's write-back cache avoids the trip, and other hosts could not see what it holds.

## Beside readers

`testing/measure/checkpoints readers`: sixteen readers kept 87, 87, 97, 98 and 103% of their rate during a checkpoint. During its deletion they kept 87, 89, 89, 99 and 115%, with a p99
of 11 or 12 ms against 10 or 11 in the four runs on a quiet host.

In those four runs, all on one host, the checkpoint itself fell to 0.11-0.24 GiB/s. On other hosts it made 0.50 and 0.67, which was 157% and 139% of a third of
what the bare disk took beside the same readers. The bare disk [does the same](checkpoint-cost.md#the-checkpoint-at-015-gibs) after a dozen GiB.

## Memory and space

`testing/measure/checkpoints memory --directory /dev/shm --mib 1000` puts 500 writers and 500 readers of up to 16 MiB on each mount. A mount peaked at 593 and 622 MiB (736 since it [keeps the buffers that writes arrive in](checkpoint-cost.md)), and a server at
162 MiB for each drive, caches included. With every option at its least they were 234 and 133. Before, the pool of free buffers came on top of the budgets, and glibc kept freed
256 KiB buffers in its arenas: a server set to 32 MiB a drive reached 236.

`testing/measure/checkpoints space --directory /dev/shm --mib 384` writes twenty checkpoints without a pause, deleting each after the next. The drives took 4.9 checkpoints' worth by the seventh,
and 4.7 to 5.1 from then on: two that are live, what is being collected, and up to 128 MiB that each drive allocates ahead.
Three later runs, on a busy machine, ended at 5.3, 5.9 and 5.1. The second stepped from 5.2 to 6.0 at its seventeenth checkpoint, which the script counts as a miss.
