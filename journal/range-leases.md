# Range leases: one checkpoint file, many writers

**Summary.** When many hosts wrote their slices of one checkpoint file, every call waited for replication, the metadata
service created every chunk, and a slow drive could not be avoided. The file also used only 32 replica chains, or 64
with one writer, whatever its size. Now a sequential writer leases the unwritten range ahead of it, buffers and places
those chunks as a file's sole writer does, and records them in one call later. Past its first 256 MiB, a file is striped
over every chain by a rule that is stored as three numbers. On throttled drives, a checkpoint to one file takes 6.4 s
instead of 20 s (two runs), and at most 1.23 times as long with a slow drive (three runs). On drives in memory, a small
checkpoint reaches 71% of the throughput of a file for each writer, where it had 41%, which misses the aim of 80%.

## Measurements

New incompressible data, and every byte restored and checked. "Before" is c411024.

`testing/measure/from-drives --gib 3 checkpoint [--one-file] --writers 24 --seconds 4`: 768 MiB into a growing file, on drives in memory, on a quiet machine,
alternately. In the first round, a file for each writer was far slower with both versions, for a reason that we did not find.

| GiB/s | Before | After |
|---|---|---|
| A file for each writer | 0.62, 3.35, 3.48 | 1.77, 3.32, 3.50 |
| One file | 0.42, 1.37, 1.43 | 2.45, 2.42, 2.44 |

`catena bench checkpoint --checkpoint-size 2048M` on 24 drives of 50 MiB/s, which could store it in 5.1 s at best. The machine was busy.

| Seconds | Before | Scrambled stripe (397abf2) | After |
|---|---|---|---|
| Two writers, a file each | 5.47, 5.54 | 5.58, 6.01 | 5.37, 5.31 |
| Eight writers, one file | 19.9, 20.0 | 6.58, 6.75 | 6.55, 6.31 |

`testing/measure/slow-disks one-file` slows one of those drives to a tenth without warning. The checkpoint then takes 1.14, 1.23 and 1.13 times as long.

Sixteen writers that each put a byte into 200 chunks of one file used all 256 chains. Before, 32 chains held 96% of the chunks. They made about 5,200 chunks
a second, against 2,200 before and 20,000 with a file each. Hosts that interleave blocks of 64 KiB or 1 MiB are about as fast as before. With interleaved blocks
of 4 MiB and a byte, 256 MiB took 0.41, 0.27 and 0.29 s against 0.32, 0.21 and 0.23 s, probably because every chunk is then recalled once.

**Where the rest goes.** We timed each call on a busy machine. A file that was sized first took 192 to 240 ms, about as long as a file for each writer. A growing
file took 222 to 393 ms, and most of the difference was in each rank's first two calls. The file's creator owns it, and must flush before the file can be shared.
Meanwhile every first write extends the file, so a host's ranks queue on the kernel's exclusive lock. We expected that to be a fixed cost. But one
run of 2 GiB on a busy machine gave 3.47 GiB/s against 4.89, which is 71% again, so there is a cost for each byte too. We blamed the copy that an unaligned call needs, and the creator's flush.
The next section tests both.

## Why one file is slower: a trace, and three changes that did not help

We timed every step of every write inside the mounts, for a checkpoint of 1 GiB by 24 writers on three mounts, on a quiet VM of 8 cores.
With a file for each writer, 80 chunks or more were in flight after 100 ms. With one file there were 11 to 24 at that time, and the writers seldom or never waited for memory.

| Step, with one file | Count | Mean time |
|---|---|---|
| Getting the right to write, including the creator's flush | 3 | 5 to 7 ms |
| Asking meta for a range lease | about 90 | 4 to 6 ms |
| Writing through to the chunk that two slices share | about 55 | 11 to 23 ms |

So the creator's flush is not the cause. The lease requests and write-throughs are, and the kernel makes them costly. The mount sets `FOPEN_PARALLEL_DIRECT_WRITES`,
but Linux still locks the file exclusively for a write that extends it. That is most writers' first call, and every call of a host's highest slice. Such a write waits for
all the host's other calls, and later calls wait behind it. One writer's round trip therefore stops all eight. Early in the trace, each host had only one call in progress.
Most of these steps come once for each slice, so they should matter less for slices of gigabytes. We did not have the memory to measure that.

`testing/measure/from-drives --gib 3 checkpoint [--one-file] --writers 24 --seconds 5`, alternately on each of two such VMs. Figures are GiB/s.

| | First VM | Second VM |
|---|---|---|
| A file for each writer | 1.63, 1.64, 1.68 | 2.03, 2.03, 1.78 |
| **One file** | 1.34, 1.30, 1.42 | 1.65, 1.70, 1.62 |
| One file, copying outside the mount's lock on the file (fe77119) | 1.36, 1.43, 1.44 | 1.54, 1.48, 1.64 |

One file reaches 79 to 91% here, where the processors limit both. With 1 GiB it reached 70% and 95% in two runs. None of this repeats the 71 to 76% of the 32-core machine, so **the aim remains missed there**.

- Copying outside the lock was faster on one VM and slower on the other, so we removed it. It may deserve another try with more cores.
- Sharing a file at its first slice, so that it never has an owner, changed nothing: 454 and 494 ms against 439 and 481 ms for 768 MiB.
- A recall of a slice's first chunk also publishes the written chunks after it. Publishing that chunk alone gave 1.64 and 1.49 GiB/s, against 1.62 and 1.49.

The remedy that the trace suggests is to ask for the next lease in the background, and to buffer the write to the shared chunk. Neither is built.

## Why the writes have to be buffered

A slice starts at any byte, so a 4 MiB call covers the end of one chunk and the start of the next, and never a whole one.

| Option | Verdict |
|---|---|
| Write the whole chunks in a call as new chunks, and let the first to bind win | Not built. Unaligned calls of 4 MiB contain no whole chunk. Two writers could also create the same chunk name on one chain |
| Create a chunk with its first part, bind it, then overwrite the rest | Not built. The second part cannot go around a slow drive, and each call still waits for a commit |
| Leases on arbitrary byte ranges | Not built. Readers of existing chunks do not ask meta, so each would need a range lease of its own |
| **Leases on holes only** | Chosen. Every reader and writer of a hole already asks meta, so meta can recall the lease and no other path changes |

Write-through has a second cost. The kernel holds a file's lock exclusively during a write that extends it, so one rank's round trip to
the chains held up all the other ranks of its host.

## How it works

- After 2 MiB written in sequence, a writer asks for the holes in its call. From its second call on it also asks for twice as many
  chunks as it has written, between 8 and 256. A slice of 5 GB takes about ten requests, and one more after each sync.
- Small writes that go from one hole to the next count as a sequence too.
- A file normally becomes shared at its second conflict. A long write beyond what the file has stored makes it shared at the first, which saves a flush.
- The writer publishes at `fsync` or `close`, after five seconds, or when meta recalls a range. One durable step binds the chunks, grows the
  file and returns the lease.
- The chunk that two slices share belongs to whoever reaches it first. The neighbour has that one chunk recalled, and then overwrites its part.
- `stat`, an append and a read past the end recall only the highest lease past the size, since its size covers the others. We considered asking
  the holder for its size instead, as meta asks an owner. But other writers would then rely on a size that the holder's death could take back.
- A lease counts against the quota when it is granted. Near the quota none is granted, and writes go through one by one.
- A write whose caller the mount cannot inspect [may replace no data](ambiguous-writes.md). An unwritten leased range proves that, and so does
  a reservation past the end, so long writes of that kind no longer take ownership of the file.

A recall can overtake the reply that grants its lease. Making the client wait for its outstanding requests would deadlock two hosts that each
wait for the other's range. So the client ignores a recall of what it does not hold, and meta repeats it every 50 ms.

## The layout

A list of 64 chains for each of 3,000 writers would be about 600 kB for every reader to fetch, and one list of 30,000 chains about 80 kB in every
commit. The cluster stripe computes the chain from the index, the number of chains and the inode, so all writers' chunks join into one run. A unit
test binds 3.6 million chunks in 3,000 slices, and the layout takes under 32 bytes.

We first scrambled the order of the chains within each turn, guessing that neighbouring chain numbers might share drives. Plain order was faster (see above).

Each chunk that goes around an unhealthy chain adds about 20 bytes. With one server in 240 down for a whole 15 TB checkpoint that would be 0.9 MB
(calculated, not measured). A writer that has to send more than one chunk in 32 elsewhere goes back to lists of healthy chains for a while.

## Checks

Meta's simulation leases, buffers, publishes, fails and freezes. It checks that every size, layout and append offset that was asked for after a buffered
write returned includes that write. It catches three planted bugs: a size told without a recall, a hole reported without a recall, and a hole leased while
meta creates it. The `slices` workload of `catena-test chaos` now also writes long slices, and reads them from another host before they are synced.

## What remains

- A call that begins in an existing chunk and goes on into leased ones takes two steps. If it grows the file, `stat` can see the size between them.
- The overwrite of the chunk that two slices share cannot move to another chain.
- A reader fetches the whole layout, exceptions included.
- After a writer is lost, meta fences every chain that the file may use. For a large file that is all of them, so one chain that takes no writes delays the repair.
- A release from before this change cannot read a store that holds a cluster stripe or a range lease.
