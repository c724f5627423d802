# Range leases: one checkpoint file, many writers

**Problem.** When many hosts wrote their slices of one file, every call waited for the chains, meta created every chunk, and a
slow drive could not be avoided. The file also used 32 chains, or 64 with one writer, whatever its size.

**Choice.** A sequential writer leases the holes ahead of it. It buffers, places and hedges those chunks as an owner does, and binds
them in one call later. Past its first 256 MiB, a file is dealt over every chain by a stripe that is stored as three numbers.

**Figure.** With one of 24 drives at a tenth of its speed, a checkpoint to one file takes 1.06 to 1.09 times as long as with none.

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

Each chunk that goes around an unhealthy chain adds about 20 bytes. With one server in 240 down for a whole 15 TB checkpoint that would be 0.9 MB
(calculated, not measured). A writer that has to send more than one chunk in 32 elsewhere goes back to lists of healthy chains for a while.

## Checks

Meta's simulation leases, buffers, publishes, fails and freezes. It checks that every size, layout and append offset that was asked for after a buffered
write returned includes that write. It catches three planted bugs: a size told without a recall, a hole reported without a recall, and a hole leased while
meta creates it. The `slices` workload of `catena lab chaos` now also writes long slices, and reads them from another host before they are synced.

## What remains

- A call that begins in an existing chunk and goes on into leased ones takes two steps. If it grows the file, `stat` can see the size between them.
- The overwrite of the chunk that two slices share cannot move to another chain.
- A reader fetches the whole layout, exceptions included.
- After a writer is lost, meta fences every chain that the file may use. For a large file that is all of them, so one chain that takes no writes delays the repair.
- A release from before this change cannot read a store that holds a cluster stripe or a range lease.
