# The chain protocol: where it departs from the paper, and why that is safe

**Summary.** Catena replicates with CRAQ: a write passes along a chain of replicas from the head to the tail, and any
replica may serve a read. The CRAQ paper assumes objects in memory and failures that are known at once, whereas we have
disks, pauses, partitions and restarts. This entry lists the nine places where we depart from the paper, and argues why
each is safe. The largest change is that all replicas write a new version to disk in parallel and a small commit message
follows, so a write waits for one sync instead of three in a row. Also, a replica answers only while it holds a lease,
and a restarted replica always leaves its chain and joins again. These choices rest on reasoning and on
[the simulator](simulator.md), not on a benchmark.

The paper (Terrace and Freedman, 2009) assumes that a failed node stops, and gives recovery one paragraph. The code is
`crates/chain`; its five invariants are at the top of `lib.rs`. Each case below is a test in
`crates/chain/tests/scenarios`, and [the simulator](simulator.md) mixes them. A *member* is a replica that is in its
chain now, and the *manager* is the service that decides the membership.

## 1. Stage, then commit

In the paper a member stores a write and then forwards it. With disks that is three syncs in a row. Here each member
forwards the bytes while it writes them to its own disk, which we call *staging*. A small commit message follows, and a
member passes it on only once its own copy is durable.

*Safe because* the last member commits only when the commit message reaches it, and by then every copy is durable. A
member that has not yet passed the commit on knows that the write is committed nowhere, so it can still serve the old
version without asking the tail. The record that a version is committed is not synced. After a crash the version is
found staged, which costs time but never gives a wrong answer (section 4).

## 2. One write in flight for each chunk

The paper pipelines many dirty versions. We queue at the head. A partial write then has exactly one possible base, a
drive holds at most two versions, and a version query has a yes-or-no answer. The price: one chunk takes writes at
one sync's latency each. Different chunks do not wait for each other.

## 3. Leases

The manager raises a chain's version at every change of membership. That alone does not stop a stale read, because an
out-of-date client and an evicted replica agree on the old version. So a replica answers only under a lease. The lease
is timed from when the replica asked for it, and is checked under the same lock that chooses which version of the chunk
to serve. The manager does not commit a chain version that leaves a member out until that member's lease has ended or
been handed back.

*Safe because* a commit must pass every member of its chain version, and a replica that may answer is a member of
every version that exists. It assumes only that clocks run at nearly the same rate.

## 4. A restarted replica never resumes its place

| Option | Why not, or why |
|---|---|
| Resume, and settle each uncertain chunk on the highest version among the members | A restart breaks the prefix property (the tail may have synced what the head lost), so writes must flow upstream too, and an old disk needs yet another check |
| A log for each chain, replayed from the point of failure | Deletes and truncation of the log need their own rules, and an old or empty disk still needs a full comparison |
| **Leave, and join again** | One path for restart, eviction, wipe, old disk and rebalancing. It costs a walk of the index, not of the data |

Among members that never restarted, each has every write that its successors have. So after a chain change every pending
write is simply rolled forward. When all members have died, the manager picks one replica as the only member, and that
replica commits everything that it finds staged. *Safe because* any write that was acknowledged or read was durable on
every member. Any other write was never answered, so it is allowed to take effect, and the client's retry is recognised
as a duplicate (section 7).

## 5. Heirs

Picking one survivor creates a risk. If the survivor is then destroyed, the two other replicas hold every acknowledged
write, yet they have been evicted. Promoting one of them could undo an unacknowledged write that the survivor had
already shown to a reader.

So replicas that leave a chain which can no longer take writes become its *heirs*, and the chain commits nothing while
it has any. Chunks with no unfinished write are read as usual. The member asks the manager to drop the heirs only when a
reader or a joining replica needs a chunk that does have one. Until then, any heir can take over with no loss at all.

## 6. Joining

A *joiner* is a replica that is copying what it lacks, in order to become the new tail. It compares its index with the
tail's a page at a time, and fetches what differs. It makes one such pass in the background, and a second while it is
*live*, that is, while it also receives every new write. Three rules came from working through interleavings by hand:

- **A first design let the tail commit before a live joiner had the write.** A reader sees it, the joiner is promoted
  without it, the others die, and the read is undone. Now the joiner commits first.
- **That made the tail's own dirty reads unsafe.** The joiner may already be the tail of the next version, and serve the
  new bytes, while the old tail still holds a lease. So a tail never answers for a chunk that is dirty even there.
- **A dead tail may have committed and served a write that the new tail still holds as pending.** The joiner's last pass
  would not list it. So the tail lists nothing to a live joiner while it holds a write from an earlier chain version.

A copy cannot overtake a live write, because on the joiner the two exclude each other chunk by chunk.

## 7. Exactly once

A retried write must not be applied twice. So each chunk records the latest write of each of its last 256 writers ([now 4,096](bugs/eio-after-256-writers-of-a-chunk.md)). That
list is stored with the chunk's bytes, so a new head or a joiner has it too. A delete leaves a tombstone with the list
for ten minutes. One case cannot be decided: an attempt went unanswered, and more than 256 other clients have written
the chunk since the last version of the chain that the client saw. The head then says that it cannot tell, and the
client reports an error rather than guess. Replicas now [keep earlier writers in memory](bugs/eio-after-256-writers-of-a-chunk.md),
so that takes a restart of the whole chain.

## 8. A full drive

This is the one case in which a write is undone. A member reserves disk space before it forwards a write, so if it
refuses, no later member has the write. The refusal travels back towards the head. Each member durably drops its copy
before it passes the refusal on, and the client is told last. The member that refused remembers the version; otherwise a
duplicate of the write could be staged there while the head is abandoning it.

## 9. Dirty reads

A chunk is *dirty* at a replica while a write to it is committing. A read of a dirty chunk waits for that write's
acknowledgement, or for the tail's answer to a version query, whichever comes first. Each chain has one query in flight,
which names every chunk that readers are waiting for. A read uses only a query that was sent after the read arrived. The
test of that rule has the tail commit a write after it has answered a query, and before the answer is delivered.

## Known limits

- An old copy of a disk is recognised by its count of commits, which the manager saves lazily. A copy that was taken
  moments before *every* member of a chain went down
  [does no harm unless it is the only survivor](rolled-back-drives.md).
- A joiner that has missed more than 32 writes to a chunk, or a truncation, [fetches it whole](resync.md).
