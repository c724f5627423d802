# A client that means harm, with credentials for one volume

**Summary.** A review found two ways in which a malicious client with credentials for one volume could hurt every other
volume. It could hold all of a drive's write memory by sending two bytes a second on 18 connections. It could also grow
the drive's index with empty writes, until the file system was full and the drive could not be opened. Now such a
client's unfinished writes get a third of the memory at most, and the index's space is accounted for like data. The
other options were rejected by reasoning, and were not built.

## Write memory

A head reserves a write's memory before it receives the bytes, and the only time limit was one second of silence.

| Option | |
|---|---|
| Demand a least rate | A host on a 10 Mbit/s link with 32 writes open moves 40 kB/s on each. An attacker can afford that, or can queue a new write whenever one is cut off |
| Receive first, and reserve afterwards | The bytes need memory either way. With one pool for receiving, a stuck chain would fill it and stop the drive's other chains |
| Limit all the memory that one set of credentials holds | A job's 3,000 hosts share one set, so its checkpoints would have fewer writes in flight down the chains |
| **Limit only the writes that are still arriving** | Chosen. The client controls how long that phase lasts, and nothing after it |

Each budget admits arriving writes up to a third of its size for one set of limited credentials, and up to three quarters for all such sets.
No rate is demanded, so a slow link works as before. Unlimited credentials skip both limits, as they can destroy any volume anyway.
The price is that a limited job has three whole chunks arriving at a drive at once with the default memory, where it had ten.

Revocation was checked only between requests. It is now checked at every wait on a connection that is being served, and once more
between receiving a write and giving it to the replica.

## The index

Data stops short of the end of the file system, and leaves between 160 MiB and 1 GiB of slack for the index and the log. A write without
bytes reserved nothing, so such writes could use up the slack. The next checkpoint then failed, and so did the one that opening a drive makes.

Refusing every write without bytes on a full drive would refuse deletions. Allowing every deletion is no better, since deleting a chunk that
never existed leaves a tombstone. So `chunks/src/disk/slack.rs` refuses in steps:

| Slack used | Refused |
|---|---|
| Over a quarter | Writes with bytes, and new chunks that are not empty. The drive reports no free space |
| Over a half | Also fences, tombstones of absent chunks, and changes of length |
| Any | Never the deletion of a chunk that holds data. The collector needs nothing else, and the freed space lifts the other limits |

The index grows at a checkpoint, not at the write. Each change that waits in the log is therefore counted as two index pages. If only that
estimate stands in a write's way, the write is refused and a checkpoint starts in the background. Our first version made that checkpoint
in the writer's own thread. Near the limit every few writes made one, under the replica's lock, and the manager evicted the server as unreachable.
The index also counts against `--drive-gib`,
beyond its first 4 MiB. The log is a ring of 8 MiB, and cannot grow.

Pages that the index has freed are reused, but mostly stay in its file, and so still count as used.
