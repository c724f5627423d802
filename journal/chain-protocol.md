# The chain protocol: where it departs from the paper, and why that is safe

**Summary.** Catena replicates with CRAQ: a write passes along a chain of replicas from the head to the tail, and any
replica may serve a read. The CRAQ paper assumes objects in memory and failures that are known at once, whereas we have
disks, pauses, partitions and restarts. This entry lists the nine places where we depart from the paper, and argues why
each is safe. The largest change is that all replicas write a new version to disk in parallel and a small commit message
follows, so a write waits for one sync instead of three in a row. Also, a replica answers only while it holds a lease,
and a restarted replica always leaves its chain and joins again. These choices rest on reasoning and on
[the simulator](simulator.md), not on a benchmark.

CRAQ (Terrace and Freedman, 2009) keeps objects in memory, assumes that a failed node stops and is known to have
stopped, and leaves recovery to a paragraph. We have disks, pauses, partitions and restarts. The code is
`crates/chain`; its five invariants are at the top of `lib.rs`. Each case below is a test in
`crates/chain/tests/scenarios`, and [the simulator](simulator.md) mixes them.

## 1. Stage, then commit

In the paper a member stores a write and then forwards it. With disks that is three syncs in a row. Here the bytes
go on while each member writes them, and a small commit follows, passing a member only once its copy is durable.

*Safe because* the last member commits only when the commit reaches it, and by then every copy is durable. A member
that the commit has not passed knows that the write is committed nowhere, so the chunk stays clean there.
The mark "committed" is not synced. After a crash the version is found staged, which costs time and no answer (4).

## 2. One write in flight for each chunk

The paper pipelines many dirty versions. We queue at the head. A partial write then has exactly one possible base, a
drive holds at most two versions, and a version query has a yes-or-no answer. The price: one chunk takes writes at
one sync's latency each. Different chunks do not wait for each other.

## 3. Leases

Chain versions alone do not stop a stale read: a stale client and a deposed replica agree. A replica answers only
under a lease, timed from when it asked, and checked under the same lock that chooses the version. The manager
commits no chain version without a member until that lease has ended or been handed back.

*Safe because* a commit must pass every member of its chain version, and a replica that may answer is a member of
every version that exists. It assumes only that clocks run at nearly the same rate.

## 4. A restarted replica never resumes its place

| Option | Why not, or why |
|---|---|
| Resume, and settle each uncertain chunk on the highest version among the members | A restart breaks the prefix property (the tail may have synced what the head lost), so writes must flow upstream too, and an old disk needs yet another check |
| A log for each chain, replayed from the point of failure | Deletes and truncation of the log need their own rules, and an old or empty disk still needs a full comparison |
| **Leave, and join again** | One path for restart, eviction, wipe, old disk and rebalancing. It costs a walk of the index, not of the data |

Among members that never restarted, each has whatever its successors have. So after a chain change every pending
write is simply rolled forward. When all members died, the manager picks one holder as the only member; it commits all
that it finds staged. *Safe because* anything acknowledged or read was durable on every member, and anything else was
never answered, so taking effect is allowed. Its retry is recognised (7).

## 5. Heirs

Picking one survivor creates a risk: if it is then destroyed, the two others hold every acknowledged write and yet
are "evicted". Promoting one could undo an unacknowledged write that the survivor showed to a reader.

So those who leave a chain that can no longer take writes become its *heirs*, and the chain commits nothing while it
has any. Clean chunks are read as usual. Only when a reader or a joiner needs an uncertain chunk does the member ask the
manager to drop the heirs. Until then any of them can take over with no loss at all.

## 6. Joining

The joiner follows the tail, and pulls: it compares indexes a page at a time and fetches what differs, once in the
background and once more while in the write path. Three rules came from working through interleavings by hand:

- **A first design let the tail commit before a live joiner had the write.** A reader sees it, the joiner is promoted
  without it, the others die, and the read is undone. Now the joiner commits first.
- **That made the tail's own dirty reads unsafe.** The joiner may already be the tail of the next version, and serve the
  new bytes, while the old tail still holds a lease. So a tail never answers for a chunk that is dirty even there.
- **A dead tail may have committed and served a write that the new tail still holds as pending.** The joiner's last pass
  would not list it. So the tail lists nothing to a live joiner while it holds a write from an earlier chain version.

A copy cannot overtake a live write, because on the joiner the two exclude each other chunk by chunk.

## 7. Exactly once

A chunk's state lists the latest write of each of its last 256 writers. It is written with the bytes, so a new head or a
joiner has it. A delete leaves a tombstone with that list for ten minutes. If more than 256 other clients wrote a chunk
since the last version of the chain that the client saw, and an attempt went unanswered, the head says that it cannot
tell, and the client reports an error rather than guess.

## 8. A full drive

The one case in which a write is undone. A member reserves room before it forwards, so a refusal means that nobody
downstream has the write. It travels upstream, and each member drops its copy durably before passing it on; the client
hears last. The refuser remembers the version, or a duplicate of the stage could succeed while the head gives up.

## 9. Dirty reads

A dirty read waits for the acknowledgement or for the tail's answer, whichever is first. One query is in flight for each
chain and names every wanted chunk. A read uses only a query sent after it arrived; the test for that has the tail commit
between a query's answer and its delivery.

## Known limits

- An old copy of a disk is recognised by a mark that the manager saves lazily. One taken moments before *every* member of a
  chain went down [costs nothing unless it is the only survivor](rolled-back-drives.md).
- A joiner that has missed more than 32 writes to a chunk, or a truncation, [fetches it whole](resync.md).
