# Lent writes and cut-through

**Summary.** Since [a bug](bugs/abandoned-write-stored-another-files-bytes.md), each write was copied into three sockets, and each member received a whole chunk before it forwarded any.
Writes are now lent to the socket again, from memory that cannot be reused without a receipt, and are forwarded as they arrive. Together with [the one check](one-check.md), that halves the servers' processor time for a checkpoint,
and cuts the whole machine's by a third. On capped links one chunk is durable in half the time. **The aim of twice the rate is missed:** with everything on one machine, a large checkpoint is 1.3 times as fast as without them.

**State.** Lending and cut-through are in the product, and cut-through begins at format level 8. The fix for [one shared file](#one-shared-file) and the window that follows the rate are only in commit `3c45cc8b`. The figures are of that commit, but for those [in 0.5.0](#in-050).

## Lending

| Option | Verdict |
|---|---|
| Reuse the memory, and rely on the 64-bit check to fail | No. Chunks before format level 5 have CRCs, and another file's bytes would still reach the server. |
| Keep an abandoned write's memory until the peer closes | No. A frozen server would hold the write budget. |
| Pass a special type from each buffer to the socket | Every layer between would change, since all of them pass `Bytes`. |
| **Owners list their addresses, and the lane takes a `Loan`** | Chosen. Memory that is not listed is copied. The peer's next header repays the loan, and otherwise the owner unmaps the memory. |

The mount's buffers lie in [shared memory](../crates/mount/src/fuse/reply_memory.rs), which is freed by punching a hole and is then used again. A hole in a part of a huge page that a socket holds would leave that page in place,
so only buffers of whole huge pages are lent from there. That rests on reading how Linux truncates a large folio, and we did not provoke it.

## Cut-through

The head assigns a version only after it has verified a write, so the bytes go first and their `Stage` message follows. The protocol is unchanged. Assigning the version first would have let a slow client block a chunk, and needed an abort for a write that never ends.

Only writes that seldom queue at the head are cut through. Queued bytes would otherwise hold the successor's memory, which the write ahead of them may need.

`testing/measure/full-links 3 1 400 checkpoint --checkpoint-size 4M --writers 1 --seconds 5` gave medians of 0.28, 0.28 and 0.31 s without it, and 0.14, 0.15 and 0.13 s with it.

We had expected it to save processor time too, because the bytes stay in the cache. On loopback it cost about 0.2 CPU-s/GiB, presumably because each step of 256 KiB wakes the successor.
Bytes that arrive quickly are therefore now gathered into steps of 1 MiB. That change has not been measured.

## Measurements

A quiet VM with 32 AMD EPYC cores, twelve drives in memory, and classic FUSE. The builds ran in turn. Cells are GiB/s (CPU-s/GiB), for each run.

| `testing/measure/from-drives --gib 6 checkpoint --seconds 5` | `01a14f72` | One check and lending | And cut-through |
|---|---|---|---|
| A file each; the whole machine's time | 0.67 (20.1), 2.60 (9.7), 2.33 (9.6) | 2.77 (6.3), 2.64 (6.4), 2.53 (7.1) | 2.10 (7.5), 2.40 (6.3), 2.60 (6.6) |
| The servers' time, as that script counts it | 6.27, 1.77, 2.20 | 1.04, 1.06, 1.14 | 1.30, 1.07, 1.15 |
| `--one-file`, before [the last slice was fixed](#one-shared-file) | 0.83, 1.82, 1.08 | | 1.23, 1.63, 1.41 |

The very first run also touched the VM's memory for the first time. The script of the next table failed in the first round of two columns.

| `testing/measure/write-costs`, 256 MiB | `01a14f72` | One check and lending | And cut-through |
|---|---|---|---|
| Eight writers | 2.38 (7.8), 2.35 (7.4) | 3.35 (4.4), 2.97 (4.8), 3.05 (4.6) | 2.97 (4.9), 3.16 (4.9) |
| Eight, as `torch.save` writes | 2.08 (7.9), 2.16 (7.7) | | 2.86 (5.0), 2.73 (5.4) |
| One writer | 1.68 (3.6), 1.64 (3.6) | 1.77 (2.4), 1.64 (2.7), 1.63 (2.5) | 1.66 (2.8), 1.65 (2.7) |
| One, in calls of 64 KiB | 0.52 (4.4), 0.50 (4.4) | | 0.51 (4.1), 0.55 (3.8) |

With eight writers, receiving from sockets now takes 25% of Catena's time, FUSE's copy 12%, lending and TCP 13%, and the checks 10%. No other function reaches 3%.
We have not found what limits the large checkpoint. It leaves half of the cores idle. The candidates are memory bandwidth, the loop devices, and [room](room.md), since it takes about a third of the free space.

## In 0.5.0

`testing/measure/from-drives checkpoint --seconds 4 --checkpoint-size 2G`, on a quiet VM with 32 AMD EPYC cores and Linux 6.18, three times in turn. Cells are GiB/s (the machine's CPU-s/GiB). The very first run touched the VM's memory for the first time.

| `d3893ef7` | Lending and cut-through | Lending, and [large steps of allocation](reads-beside-a-checkpoint.md) |
|---|---|---|
| 0.59 (24.8), 2.70 (9.0), 2.59 (8.9) | 3.60 (6.8), 3.22 (7.1), 3.52 (7.1) | 3.61 (6.9), 3.41 (7.0), 3.61 (7.0) |

So on loopback the gain is all lending's, and cut-through costs 3% at most. It is for links that are slower than memory.

## One shared file

Timing each call showed that the writer of the last slice took 30 to 50 ms for every one, and the others 2 to 20. A bug fix had forbidden splitting a call past the end of the file. So once that writer's last chunk
had been published, its next unaligned call was written through, which bound the next chunk too, and so on for ever. The kernel's inode lock made the host's other writers wait with it.

Such a call now writes its first part through and buffers the rest (`client/src/write/reentry.rs`). Forty calls took 81 of meta's commits before. The rate has not been measured on a quiet machine since.
A first version let the file grow over the first part at once. In two of 600 seeds the simulator then killed the host, and left a size inside a call. The file now grows only when the rest is published.

## Smaller changes, not measured alone

- A host sent 32 chunks at once, whatever its link. It now sends as many as finish in 50 ms, if that is more.
- Choosing a file's 64 chains took up to 400,000 hash lookups before its first chunk left. Each member is now looked up once.

## Appends beside a checkpoint

With all nodes and etcd behind one queue of 48 Mbit/s, a synced append of 400 kB took 3.7 to 10.9 s without cut-through and 3.2 to 15.5 s with it. One of 4 kB took 1.3 to 4.8 s, so most of that is round trips through a full queue.
**The aim of 3 s is missed.** It needs priority in the network, or bulk senders that keep the queue short.
