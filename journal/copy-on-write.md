# Copy on write

**Summary.** Catena overwrites chunks in place, but a snapshot must keep its bytes without copying them. So a snapshot *freezes* its files' chunks, and the first write to a frozen chunk
replaces it with a new chunk. That first write costs 10 to 21 ms for 4 KiB with an `fsync`, against 3 ms otherwise. For a whole chunk of 4 MiB it costs nothing extra, and neither does any second write.
Storage servers know nothing of snapshots, and meta keeps no reference counts. The weak case is many hosts that overwrite one file after a snapshot: they take turns until each chunk has been copied.

[Snapshots in meta](snapshots-in-meta.md) describes how names and layouts are preserved. This entry is about the chunks.

## The designs

Only the first design was built. For the others the table counts what they would move, and gives no times. Bytes are for one replica.

| Design | First 4 KiB overwrite of a chunk | First 4 MiB overwrite | Later overwrites | Reads |
|---|---|---|---|---|
| **A. The writer replaces the chunk** | Reads 4 MiB, writes 4 MiB, and keeps 4 MiB more | Writes 4 MiB, as without a snapshot | In place | Unchanged |
| B. The chain clones the chunk, and the clones share blocks | Writes one block of 32 KiB, and keeps as much | The same as A | In place | Unchanged |
| C. The chain keeps a chunk's old versions, and each write names the newest snapshot | As B | The same as A | In place | Name a snapshot |
| D. Layouts map byte ranges, and every overwrite goes to a new small chunk | Writes 4 KiB and one run of the layout | The same as A | Another chunk and run each | One request for each fragment, until a compaction |
| E. Copy the old chunk aside, and then overwrite in place | As A, and waits for a commit in meta before it may overwrite | Reads 4 MiB and writes 8 MiB | In place | A snapshot's layout changes, so it needs leases |

**B and C are better than A for small overwrites,** by up to 128 times in bytes. Both need blocks with several owners on each drive, which changes the allocator, the index and crash recovery.
A joiner would have to rebuild that sharing, or a repaired drive would need more space than its peers. A copy could never leave the chain of its original, even if that chain were full or down to one replica.
C also puts snapshots into the chain protocol, and deleting a snapshot would have to visit every chain.

**D slows the main job.** Its random reads would split into fragments, and a file's layout would grow with every write. **E** costs the most, and hosts could not cache a snapshot without leases.

**We chose A.** Data sets are written once, and checkpoints are written as whole chunks, so the workloads that matter pay nothing. A also reuses a path that was already tested:
an owner could already move a whole chunk off an unhealthy chain, by writing it under a new generation and committing it. And in A a frozen chunk never changes at all, which erasure coding needs.

## What an overwrite costs

    testing/measure/frozen-overwrites --repeats 1

Each pass writes new random bytes once into each of the 64 chunks of a file, through a mount, with an `fsync` after each write. The file and the snapshot are compared with their expected bytes at the end.
The lab had three servers with one drive each, on one virtual disk of an otherwise idle machine with 32 cores and Linux 6.18. The file had just been written, so the old chunks probably came from the servers' memory.
The table has the median time of a write and its `fsync` in milliseconds, for each of three runs.

| Write | Before the snapshot | First after it | Second after it |
|---|---|---|---|
| 4 KiB, one host | 3.0, 3.1, 2.3 | **20.8, 10.6, 10.4** | 2.7, 2.8, 2.1 |
| 4 MiB, one host | 10.3, 10.0, 10.1 | **10.7, 10.1, 10.0** | 10.3, 10.4, 9.4 |
| 4 KiB, two hosts at once | 3.3, 3.0, 3.3 | **21.4, 24.7, 19.7** | 3.1, 3.1, 2.8 |
| 4 MiB, two hosts at once | 12.2, 12.9, 12.2 | **21.7, 19.8, 20.1** | 13.0, 11.9, 12.3 |

A first small write thus costs about as much as writing the whole chunk. On a real network, reading 4 MiB first will add more than it does on loopback.
On a machine that was busy with other work, the first 4 KiB write took 28 to 30 ms against 8 to 10 ms, and 51 to 61 ms against 5 to 6 ms with two hosts.

**Two hosts take twice as long, because they take turns.** The readers of a shared file cache its layout, so a chunk can be replaced only while one host owns the file. A host that meets a frozen chunk therefore asks for ownership.
This does not scale with the number of hosts. A job whose ranks rewrite one large file should truncate it first, or write a new file: holes are not frozen.

**Scattered copies also lengthen the layout,** by up to two runs each. A file may have 500,000 runs, so random overwrites of a file of several terabytes can reach that limit, and syncs then fail with `EFBIG`.

## Who may patch a chunk

A chunk's generation is the epoch in which it was created, and epochs only rise. One number for each file, `frozen_below`, therefore says which chunks are frozen.
A snapshot is taken only when none of its files has a writer, and after lost writers have been fenced. Every later write lease comes with the new number.

| Writer | What it does about a frozen chunk |
|---|---|
| An owner: writes, appends, write-back of mappings, punched holes | Sends a changed copy, which its next commit publishes. If the host is lost first, the file keeps the frozen chunk whole. |
| A writer of a shared file | Becomes the owner. |
| Shared appends, small and large | Never meet one. Before a file becomes shared, meta copies its last chunk if that is frozen. |
| A holder of range leases, and a proposal | Never meet one, as they only fill holes. |
| Meta, when it trims the last chunk after a truncate or a lost writer | Copies the bytes that are kept. Readers wait for the copy, or they would cache the old layout. |

Two checks back this up. In the client, `ChunkIo::write` takes only a `StoredChunk`, which knows whether it is frozen. In meta, every patch passes through `Worker::patch`. Both refuse a frozen chunk with an error.
Storage servers do not check, so a client with write credentials is trusted here, as it is for all other data.

**A lost chunk stays lost.** If an owner cannot read the frozen chunk, its sync fails with `EIO`. If meta finds the last chunk missing, it binds a new chunk without creating it. That part of the file still gives `EIO`, and the rest can be written.
If a block of that chunk is corrupt on every replica, the copy fails, and the chunk cannot be written until that block is overwritten whole or truncated away.

## When a chunk is freed

| Option | Cost |
|---|---|
| A reference count for each chunk | A snapshot of 40 PB would update ten billion counts, and one wrong count loses data. |
| Mark and sweep over all snapshots | Space returns only after a pass over the whole volume. |
| **Compare layouts when one of them goes** | Proportional to the runs of the file's versions. Nothing for a file with no frozen chunk. |

A chunk's identifier names the inode that created it. Only that file, the files restored from it, and their preserved versions can name the chunk. So when a live file or a version lets go of a frozen chunk,
meta subtracts those few layouts, and lists what is left as garbage in the same transaction. The sweep asks the same layouts. A deleted file's fences stay until the last of these layouts has gone, or a lost writer's late patch could reach a frozen chunk.

A chunk that only versions name is *retained*. Retained bytes count towards the quota, and an owner asks for quota before it copies a chunk. A restored file counts in full, although it shares its chunks.

**Restoring a file** creates an inode with the snapshot's layout, and with *origins* that say which inodes created those chunks. No data moves. The chunks stay frozen for both files.

## Wrong guesses

- The first plan stored the retained chunks' layouts, and examined them again in the background. That needed a queue, and a pass by each new leader. The versions already say which chunks they name, so only a count is stored, and no deletion depends on it.
- The first plan also copied a frozen last chunk in every repair. One corrupt block would then have made the whole file unreadable after a host was lost. The repair now only fences, and the copy waits for the next writer.

## Tests

`crates/catena/tests/files/frozen_chunks.rs` compares snapshots and restored files with a model, and checks that every chunk is gone at the end. It passed with 16 more seeds of 300 to 400 steps.
All three tests there fail with either planted bug, `SnapshotChunkFreed` or `FrozenChunkPatched`. `crates/meta/src/volume/tests/frozen_chunks.rs` covers lost writers, new leaders and every order of deletion.

## What erasure coding of frozen chunks would need

A frozen chunk is never patched and never thaws, so its parity would never need an update. With 8 data and 3 parity shards, it would take 1.4 times its size in place of 3. What is missing:

1. **A second kind of place.** A run would name a group of 11 drives in as many failure domains. `Layout` is a stored type, so this needs a format level. The manager must place, watch and rebuild such groups.
2. **A choice of what to encode together.** Splitting one chunk into shards of 512 KiB lets it be freed alone, but turns one read of 4 MiB into eight. Encoding eight chunks together keeps reads whole, but frees nothing until all eight are unused, or are encoded again.
   Small files would have to be packed, or stay replicated.
3. **A way to move a chunk.** Today a frozen chunk's place never changes, and hosts cache a snapshot's layouts without a lease. A host that finds the replicas gone gets `EIO`, and would have to ask for the layout again instead.
   Meta must change the place in every layout that names the chunk, in one transaction. `Tree::layouts_using` finds those. `Layout::without` assumes that a generation and an index identify a chunk, which would still hold.
4. **A safe order.** Write and sync all shards, commit the new places, and only then list the replicas as garbage. Until the commit, the sweep must spare the shards, as it spares meta's copy of a last chunk.
5. **Reads and repair with a shard missing.** A hedged read would fetch eight shards and decode them, and a rebuild would read eight times what it restores. Popular chunks would have one drive to serve them in place of three, so they should stay replicated.

Copy on write itself would not change: a writer reads the old chunk, wherever that is, and writes a new replicated one.
