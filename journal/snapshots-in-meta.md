# Snapshots in meta

**Summary.** A snapshot must freeze a tree of millions of files at one instant, hold writes that hosts have not yet synced, and leave the rest of the volume alone.
Meta walks the tree and stores its inodes' numbers as a compressed bitmap. It waits until none of them is being written, and from then on keeps each old value when it first changes.
A snapshot of a million files takes 0.25 s of meta's time and 254 KB of its log, and holds up other calls for at most 8 ms at a time.
Deleting a snapshot never makes a chunk writable again, so hosts can read snapshots without any lease being recalled.

## The problem

A volume is a set of flat tables in one process's memory, saved as [a log of changes](meta-log.md). Four things made snapshots hard:

- A snapshot is of a directory, but a file does not know which directories lead to it. Hard links and renames cross any boundary.
- Hosts buffer writes under leases, and an append returns before it is durable. Meta's tables alone do not hold every write that has returned.
- The log is compacted by copying the tables while they change. That works only if each change states a value, whatever came before it.
- A volume that holds data sets also holds checkpoints. Deleting an old checkpoint must go on freeing its space.

## Which inodes a snapshot holds

We built only the last of these. The others' figures are estimates from the sizes of today's rows.

| Design | Cost to take | Why not |
|---|---|---|
| Copy the tree's rows | About 90 MB of log and 360 MB of memory for a million files, each time | A hundred snapshots would not fit in a volume. |
| Snapshot the whole volume, and show one directory | None | Every checkpoint deleted elsewhere would keep its space, and every writer in the volume would have to flush. |
| Find a file's snapshots from its ancestors, as CephFS does | None | Files would need links to their parents, and a history of former parents for each rename and hard link. |
| **Walk the tree and store a bitmap of its *members*** | 0.25 s and 254 KB for a million files | It is linear in the size of the tree, which a volume's limit of 15 million inodes bounds. |

With a bitmap, hard links and renames need no code. A file is a member or not, whatever happens to its names later. An unlinked file that is still open is not reached by the walk, so it is no member.

The bitmap also numbers the snapshot's inodes. A snapshot reserves a block of numbers, and shows its n-th member as the n-th number, its *view*. So no table of views is stored, and no number is used twice.

## Old values

The first change to a member after a snapshot first logs the old inode or entry, as a *version*. One hook does this, in the function through which every change passes.
A version is a change of its own, and is not derived while the log is replayed. A replay that starts in the middle of a compaction may not have the old value yet.

The hook looks for the newest snapshot that has the inode. It stops at the first that is older than the inode, so a new checkpoint looks at none. The worst case is an old file that is in no snapshot:

| Snapshots in the volume | Time for one change |
|---|---|
| 0 | 0.15 µs |
| 100 | 2.3 µs |
| 1,000 | 42 µs |

That is why a volume may have at most 4,096 snapshots.

## The barrier

Before the snapshot is taken, meta recalls the write leases on its members, writes their pending appends, and fences their lost writers. Meanwhile no new write lease is granted in the tree, and its entries cannot change.
Files outside the tree do not wait, and neither do readers of files that are at rest.

| The walk, for a million files in one directory | Until the snapshot is taken | Longest stall of other calls |
|---|---|---|
| In one step | 68 ms | 68 ms |
| **100,000 entries at each 25 ms tick** | 250 to 275 ms | 7.7 ms |

We chose steps, because one step would stall a full volume's opens for about a second. The price is that creates and renames in the tree wait for the whole walk.

A dead writer makes the barrier wait for its session to expire, which takes 10 s. A chain that cannot be fenced would hold up the tree's writers without end, so after 30 s the snapshot fails instead.

## Deleting

The call marks the snapshot as deleted and removes its name. Meta then visits the members in steps of under 4 ms, and drops the versions that no other snapshot sees.
For a million files that takes 1.5 s, or 7.5 s if it is their last snapshot. A new leader starts the visit again.

## What we got wrong

**The first design let chunks thaw.** Once a file's last snapshot was deleted, its chunks could be overwritten in place again. But a host that still had the snapshot open would then have read the new bytes as the snapshot's.
We found this on paper, and considered three cures:

- Recall every view before deleting. Meta would have to track each open file of a snapshot, which is the cost that snapshots are meant to remove.
- Keep one bound for the whole volume. Files that were never in a snapshot would then be copied on write too, and the bound could rise under a host that was overwriting a shared file.
- **Leave a bound with each file that has frozen chunks, when its last snapshot goes.** This costs a row of about 16 bytes of log for each such file, and one more copy for each old chunk that is overwritten later.

**Versions could have filled the store.** Creates stop when a volume's records reach a fifth of the store, but one `chmod -R` in a tree with a snapshot adds a version of every inode.
Changes of attributes and renames in such a tree now fail with `ENOSPC` once the records reach a quarter. Removals always work.

**Asking the manager is not enough to keep old clients out.** A client stops when the manager tells it of a format level that it does not know. One that could reach meta but no manager would have gone on, and overwritten frozen chunks.
A client now states its level when it joins, and meta refuses its calls.

## How it is checked

- `volume/tests/snapshots/model.rs` makes random changes, with snapshots of nested directories, failovers before and after each commit, and constant compaction. It compares each snapshot, read by a client's calls, with a deep copy made when it was taken.
- Meta's simulation takes snapshots among clients that buffer, append, propose and freeze, with lost and late messages. After every step, each snapshot's bytes must be as they were, and must cover what had returned before its call.

Each passed 1,500 seeds. We then broke the code by hand in ten ways, such as skipping the fence, dropping a version that an older snapshot sees, and leaving snapshots out of the compaction. The tests caught nine.
The tenth ignored an append that only its writer remembered after a failover, and now has a test of its own.

The figures are from meta's state machine alone, without network or store, on a busy machine: `cargo test --release -p catena-meta scale -- --ignored --nocapture --test-threads 1`.
