# A volume is stored as a log that cleans itself

**Summary.** A volume holds ten million files or more and must fail over within 3 s, so a standby has to have the whole
tree in memory already. We store a volume in etcd as one log of changes, which standbys follow, instead of as a key for
each file. The leader compacts the log by writing the current tree into it a little at a time, and then deleting the
older part. At ten million files, without a network or etcd, each file took 105 bytes of log and 385 of memory, and a
loaded standby took over in 9 µs. On a small volume with real etcd, killing the leader stalled calls for 1.05 s (one
run). [A volume at scale](meta-scale.md) has the later figures.

**Problem.** A volume holds ten million files or more, and its leader's failover must stall nobody for over 3 s. So a
standby must already have the volume in memory, through a store that only reads ranges and commits batches. And
one operation can be larger than a transaction: a fragmented file's commit, or its truncation.

| Option | Verdict |
|---|---|
| A key for each inode and entry | Not built. An earlier measurement of etcd 3.4 gave 318 B of database and 1.1 KB of heap a file, and 9,800 creates/s. A standby needs a change feed as well, and a large layout needs a protocol of its own |
| Records packed into pages | Not built. Smaller, but every create rewrites a page, and the other two problems stay |
| A log and separate snapshots | Not built. Two formats, and a snapshot needs a frozen copy of the tree |
| **One log; the leader restates the tree into it, and trims what came before** | Chosen |

Each change in the log gives a record's new value, never a difference. So the leader can rewrite the whole tree into the
log, 48 KiB to a commit, between live changes and without taking a copy of the tree. A group commit is one key for any
number of operations, or several keys, in which case it takes effect only with the last. A standby reads the keys after
the last one that it saw. If it finds a gap, it starts again from what is left of the log.

`FILES=10000000 cargo test --release -p catena-meta scale -- --ignored --nocapture`: one thread, no network or store,
files with one chunk in one directory. The machine had 50 to 85 runnable threads on 32 cores, so the times are upper bounds.

| 10 million files | Index by name | Index by digest |
|---|---|---|
| Log, for each file | 105 B | 105 B |
| Memory, for each file | 446 B | 385 B |
| Loading, as after a restart | 18.1 s | 27.8 s |
| A loaded standby takes over | 10 µs | 9 µs |
| Files created and closed a second | 75,500 | 58,700 |
| Shuffled opens a second | 73,200 | 71,400 |

We guessed that comparing names in a B-tree made opens slow, and indexed a 64-bit digest instead. It saves memory, and
we kept it for that. It showed no gain in speed that this noise would let us claim (at one million files, back to back: 102,000
and 115,000 opens a second). At such rates 420,000 opens a second need six volumes or more, before the network's cost.

**Failover**, on three etcd members and four mounts, under `catena bench append --writers 4 --tail` and `catena bench metadata`
together, one run each. The longest call took 1.05 s when the leader was killed, 1.06 s when frozen and 1.05 s when cut
off; 0.8 s of that is the election. That volume was small; for ten million files on real etcd, see [a volume at scale](meta-scale.md).

**The price.** Up to three times the tree is stored, everything is written about three times, and `etcdctl` shows nothing readable. A meta server
with no standby is away for as long as it takes to load.

## Answering before the commit

No reply may depend on a change that is not yet durable. But holding every reply until the current group commit ends
would add a commit's latency to each lookup whenever anyone creates anything. So a lookup waits only for changes to the
inode that it found, or for the removal of the name that it did not find. A busy directory would still always wait,
since its timestamps change in every group, and the kernel asks for its attributes on every path. Meta answers for it
from its last durable record, and grants no lease. The uncommitted creates have not returned yet, so that answer is
linearizable.

| Call | Trips to meta | Commits waited for |
|---|---|---|
| Open and stat a quiet file | 1, then none while the lease is kept | 0 |
| Create, write, close | a lookup that misses, a create that grants ownership, a commit | 2 |
| Rename, unlink, truncate | 1, and a recall for each other holder, in parallel | 1 |
