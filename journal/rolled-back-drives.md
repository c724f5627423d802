# A snapshot that passes for the real drive

**Summary.** A drive can come back without its last writes, because it was restored from a snapshot or its cache ignored
flushes. If all three replicas went down and that drive returned first, the two good copies were overwritten to match
it, and **acknowledged writes were lost**. Now the returning replicas compare their indexes, and keep the newest version
of each chunk. One replica may serve alone only if a commit counter in `/run` proves that its drive lost nothing, so
after a reboot it waits for a second replica or for `catena trust`. In 100,000 simulator seeds, with 3,762 such
rollbacks, nothing was lost. [A later entry](two-rolled-back-drives.md) covers two drives that lose the same writes.

**Problem.** The manager recognises an old copy of a drive by its *commit sequence*, a count of commits that the manager
saves lazily. A copy from the last second has a sequence as high as the saved one. If the whole chain then went down and
the copy returned first, it took the chain over, and the two true copies were made to match it. Acknowledged writes were
lost although two drives still held them.

Two situations look alike to the manager. In the first, one intact drive has survived, and we promise to carry on. In
the second, a snapshot is back, and the intact drives will return a minute later. So the aim is to do nothing
irreversible until we know which it is.

| Option | |
|---|---|
| Save the commit sequence before each acknowledgement | Puts etcd in the path of every write |
| Wait for a second holder, and take the one with the highest version | Our first plan, and wrong. Writes to different chunks reach a disk in any order, so a snapshot can hold version 11 and lack the acknowledged 9 |
| Let a joiner object if it has a *committed* version that the chain lacks | A replica records lazily that a version is committed, and the writes at stake are the last ones. On the true drives they are found staged, just like writes that never finished |
| Pick the holder that has all that the others have | There may be none. After a plain power cut each has a different part of what was in flight |
| **Pool them: for each chunk, the highest version on any holder** | Chosen. Rolling an unfinished write forward was already safe |

Pooling needed no new way to move bytes. The other replicas are marked *unreconciled*. They join as usual, except that
they keep any version that is newer than the chain's. A replica that kept such a version now has everything, so it takes
over, and the first replica joins again from it. The cost is one more comparison of indexes, during which the chain
serves nothing.

## While it is alone

At first a lone survivor served reads, because any one member must be enough, and we documented that a snapshot would then serve stale
ones. But a drive whose cache ignores syncs *is* a snapshot of the last second after every power cut, and servers boot minutes apart.

With only the drives to go by, no rule can both serve and be right. Take two runs. In the first, a write is
acknowledged, all three servers stop, and drive A returns as it was a moment before the write. In the second, the write
never reached A's disk, so it was never acknowledged, and A returns intact. The second run should serve, and the first
must not. But they leave the same state behind, unless something outside the drives was recorded *between that write and
its acknowledgement*.

| Outside the drives | |
|---|---|
| The manager's store, for every write | A consensus round in every write, and one etcd for 2,880 drives |
| The manager's store, when a chain turns from idle to busy | Proves idle chains only, and a checkpoint keeps all of them busy |
| The files' change times and inode numbers | Our first answer. It catches `cp` and `rsync`, but no snapshot of the device |
| Nothing: a lone survivor always waits | Right, but killing three processes and losing two drives would need an operator |
| **The machine's own memory** | Chosen. One 8-byte write to `/run` for each group commit, before it is acknowledged |

That value, the *commit watermark*, survives a restart of the process but not a reboot. A drive that opens with a commit
sequence at or above the watermark has lost nothing. It keeps its *continuity token*, a value that the manager already
compared, and serves alone as before. Any other drive gets a new token, and its chain then waits for a second replica.
So after a power cut a chain resumes when its second server returns, not its first. If the other two replicas are gone
for good, the data is still there, but an operator must declare with `catena trust` that the drive lost no writes.
Replacing or forgetting the other drives used to count as that declaration, and no longer does. The manager needed no
new record.

Two replicas that agree are trusted until the third returns, and [are checked then](two-rolled-back-drives.md). **If
both have lost the same writes, the chain serves old data meanwhile.** We do not wait for all three, because each drive
that a power cut kills would then stop thirty chains.

## Two holders on one server

A move between two drives of one server briefly puts two copies there. If the chain's other server fails just then, those two may be the only holders.
After an outage the second could not join, since it shared the first's failure domain, so the chain waited for `catena trust`. Three simulator seeds in 30,000 stuck there.

The second replica now joins, and a later move separates the copies. It is weaker evidence, because one snapshot of the
server rolls both drives back. So if the chain has an unreconciled replica in another failure domain, the manager first
waits for that one, for as long as it waits for a lost member (ten minutes). A replica that is still away is
[checked on its return](two-rolled-back-drives.md).

## How we know

The simulator copies a drive, cuts the power up to 0.6 s later, and starts the copy first. With reconciling switched off
(the planted bug `RecentCopyTrusted`), seed 41 lost a write. With it on,
`cargo run --release -p catena-sim -- --seeds 100000` made 3,762 such swaps, and nothing was lost. Unreconciled replicas
kept 3,080 versions, after those swaps or after plain power cuts.

The simulator used to ignore reads that the snapshot served while it was alone. Now they are checked like any other, and
they fail with the planted bug `LoneSurvivorTrusted`. The simulator does not cover a snapshot that holds a write which
was later dropped.

At first the injected fault took no account of commit sequences, so the manager recognised most copies as old, and the
planted bug survived until seed 2,070.
