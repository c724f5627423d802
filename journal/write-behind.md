# Write-behind: buffer whole calls, commit only at rest

**Summary.** To write a checkpoint at the drives' throughput, the client must buffer writes, yet no reader may see half
of a call and a failed write must never read as zeros. So the client buffers whole calls instead of pages, and publishes
a new size only when all the bytes before it are stored. It also answers a large write before it copies the bytes, which
raised one writer's median from 1.26 to 1.48 GiB/s (three runs, drives in memory). A new chunk is sent to other servers
if one of its own is 400 ms late in answering a ping, so a checkpoint need not wait for a dead server's eviction. The
last section fixes a bug in which half of a write across the end of a file survived its host's death.

**Problem.** A checkpoint is written by plain `write`, and must reach the drives' rate. But no reader may see half of a call, memory must stay
bounded, and a write that fails long after it returned must never turn into zeros.

## Design

- **The buffer holds runs of bytes, not pages.** Writes that touch merge into one run, and a run is sent as one atomic
  write to its chunk (a *patch*). A cache of pages would send one call in several parts.
- **A chunk's buffer grows by a factor of four**, from 16 KiB to the whole chunk, or takes the whole chunk at once for a
  sequential writer. With a chunk's worth for every small file, 48 files would fill the memory budget. With a buffer for
  each run, a writer that goes backwards would cause quadratic copying.
- **A commit of the size to meta blocks new writes until everything is sent.** Committing the size as it was at the
  `fsync` looks cheaper, but a later call may already be in the same patch and reach past that size. Callers that sync
  at the same time share one commit.
- **After a failed send, the file goes back to its last commit.** Committing what did arrive would leave the missing
  chunk as a hole, which reads as zeros. The first draft recorded the committed size before meta had answered, and so
  could have committed that size without its chunks; it now sends zero.
- **The last `close` gives up the write lease in the commit that publishes the file.** So a small file costs two commits
  and not three, and no lease has to be recalled when another host reads it.

These alternatives were ruled out by argument, not built.

**A limit, [since removed](#a-write-across-the-end).** An *owner*, the one client that may buffer writes to a file,
overwrites in place. Suppose that its host is lost after a patch that crosses the committed end of the file, and before
the commit. The part of the write inside the old size then stays. Copying the last chunk would prevent that, at a cost
of 4 MiB for each small write there.

**A race that a test met one run in thirty.** Pages of a mapping must not extend the file, and the mount saw to that with a `stat` before the
write. Another host's truncation could come between the two, and was undone. The write is now cut to size under its own lease.

## Answering before copying

A FUSE write is copied twice, by the kernel and then into its chunk, while the writer waits. Once the lease and the memory are in hand
the second copy cannot fail, and nobody can look before it ends, as the inode is locked. So the mount can reply first.

`catena bench checkpoint MOUNT --seconds 3`; a quiet 32-core machine, drives in memory, the builds in turn, three runs each; GiB/s.

| | Reply after (`920517a`) | Reply before (`1944470`) |
|---|---|---|
| `--writers 1` (4 MiB) | 0.64 / **1.26** / 1.27 | 1.44 / **1.48** / 1.49 |
| `--writers 8` | 1.09 / **2.41** / 2.44 | 2.19 / **2.54** / 2.64 |
| `--writers 1 --write-size 64K` | 0.41 / **0.47** / 0.53 | 0.36 / **0.38** / 0.43 |

The median 4 MiB call fell from 2.07 to 1.43 ms. Small ones got slower, probably because the next request then wakes another thread. So
only writes of 1 MiB or more are answered early; sizes in between were not measured. One thread was still short of 2 GiB/s, and 64 KiB
writes reached a third of its rate, not half; see [large writes](large-writes.md) for what came next.

## A checkpoint waited for an eviction after all

A new chunk is *hedged*, that is, also sent to another chain, when it takes three times as long as the client's other
writes. But when the drives are the bottleneck those other writes queue too, so the manager evicted a dead server before
any hedge was sent. `lab up --mounts 3 --drive-mibps 100`, `bench checkpoint --data 1G --seconds 1`, one of six servers hit 0.4 s in; seconds for 512 MiB,
on a machine that was busy with other work:

| | Healthy | Frozen | Killed |
|---|---|---|---|
| Hedge on lag alone | 1.74, 1.76, 2.56 | 2.56, 2.53, 2.43 | 2.54, 2.52, 2.81 |
| Also when a server's ping is 100 ms late | **3.25, 3.26, 3.25** | 2.16, 2.03, 2.04 | |
| Also when it is 400 ms late (`2d7294d`) | 1.83, 1.52, 1.84 | 2.04, 2.05, 2.00 | 2.10, 2.01, 2.22 |

The second row hedged 205 times for 128 chunks on a healthy cluster, but only in a mount's first checkpoint, so we blame the first handshakes.
The 100 ms that suit the choice of a replica are too hasty for a decision that doubles the load.

## A write across the end

An owner patches published chunks in place, and commits the size later. When it is lost, meta cuts the last chunk back to the size that it knows. So a write that began inside the file and ended past it could survive
as its first part alone. We had put that in the semantics as a limit of unsynced writes. Then a checker that knew only the promise of atomic calls met it: 72,960 bytes of an `O_SYNC` write were there after its host was killed, and 1,840 were not.

| | Verdict |
|---|---|
| Let the repair keep all that the chunk holds | An append that ran on into the next chunk would be left as half a record |
| The same, only after the owner has told meta that it is crossing | Right if appends also commit at the chunk's end, but a new record in the log, and a new answer from the repair |
| Commit the larger size first | The zeros are then the half that survives |
| **Copy the last chunk to a new generation, which the commit publishes with the size** | Chosen. Only the client changes |

The cost is a read and a write of up to 4 MiB for the first such write after each commit. The copy needs a new
identifier (a new *generation*), and each grant of ownership has only one. So if the owner created the last chunk under
its current grant, it first gives the file up and asks for it again. A program that keeps rewriting and syncing a
partial last block pays that each time. Appends, and writes that stop at the end of the file, pay nothing.
