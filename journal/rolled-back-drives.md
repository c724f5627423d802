# A snapshot that passes for the real drive

**Summary.** A drive can come back without its last writes, because it was restored from a snapshot or its cache ignored
flushes. If all three replicas went down and that drive returned first, the two good copies were overwritten to match
it, and **acknowledged writes were lost**. Now the returning replicas compare their indexes, and keep the newest version
of each chunk. One replica may serve alone only if a commit counter in `/run` proves that its drive lost nothing, so
after a reboot it waits for a second replica or for `catena trust`. In 100,000 simulator seeds, with 3,762 such
rollbacks, nothing was lost. [A later entry](two-rolled-back-drives.md) covers two drives that lose the same writes.

**Problem.** The manager knows an old copy of a drive by its *mark*, a count of commits that it saves lazily. A copy from the last second
has a mark as high as the saved one. If the whole chain then went down and the copy returned first, it took the chain over, and the two
true copies were made to match it. Acknowledged writes were lost although two drives still held them.

The trouble is that two histories look alike from the manager: "one true drive survived" and "a snapshot is back, and the true drives
are a minute behind". In the first we promise to carry on. So the aim is to do nothing that cannot be undone until we know.

| Option | |
|---|---|
| Save the mark before each acknowledgement | Puts etcd in the path of every write |
| Wait for a second holder, and take the one with the highest version | Our first plan, and wrong. Writes to different chunks reach a disk in any order, so a snapshot can hold version 11 and lack the acknowledged 9 |
| Let a joiner object if it has a *committed* version that the chain lacks | Commit marks are lazy, and the writes at stake are the last ones: on the true drives they are found staged, just like writes that never finished |
| Pick the holder that has all that the others have | There may be none. After a plain power cut each has a different part of what was in flight |
| **Pool them: for each chunk, the highest version on any holder** | Chosen. Rolling an unfinished write forward was already safe |

Pooling needed no new way to move bytes. The other holders become *witnesses*, and join as always, except that they keep a version that
is newer than the chain's. A witness that kept one now has everything, so it takes over, and the first holder joins from it. The price is
one more comparison of indexes, during which the chain serves nothing.

## While it is alone

At first a lone survivor served reads, because any one member must be enough, and we documented that a snapshot would then serve stale
ones. But a drive whose cache ignores syncs *is* a snapshot of the last second after every power cut, and servers boot minutes apart.

No rule can both serve and be right here. Take two runs. In one, a write is acknowledged, all three servers stop, and A returns as it was a
moment earlier. In the other the write never reached A's disk, so was never acknowledged, and A returns intact. Unless something outside
the drives was recorded *between that write and its acknowledgement*, all that is left is the same in both. The second run should serve, and the first must not.

| Outside the drives | |
|---|---|
| The manager's store, for every write | A consensus round in every write, and one etcd for 2,880 drives |
| The manager's store, when a chain turns from idle to busy | Proves idle chains only, and a checkpoint keeps all of them busy |
| The files' change times and inode numbers | Our first answer. It catches `cp` and `rsync`, but no snapshot of the device |
| Nothing: a lone survivor always waits | Right, but killing three processes and losing two drives would need an operator |
| **The machine's own memory** | Chosen. One 8-byte write to `/run` for each group commit, before it is acknowledged |

That *tally* outlives the process but not the boot. A drive that opens at or above it keeps its stamp, and serves alone as before. Any other
gets a new stamp, and then its chain waits for a second holder. So after a power cut a chain returns with its second server, not its first. If
the other two are gone for good the data is still there, but a person must say that the drive is honest (`catena trust`). Replacing or forgetting
the others used to count as saying so, and no longer does. The manager needed no new record, since it already compared stamps.

Two holders that agree are believed until the third returns, and [checked then](two-rolled-back-drives.md). Waiting for all three would stop
thirty chains for each drive that a power cut kills.

## Two holders on one server

A move between two drives of one server briefly puts two copies there. If the chain's other server fails just then, those two may be the only holders.
After an outage the second could not join, since it shared the first's failure domain, so the chain waited for `catena trust`. Three simulator seeds in 30,000 stuck there.

Such a witness now joins, and a later move separates the copies. It is weaker evidence, as one snapshot of the server rolls both drives back. So while the chain has a witness
in another domain, that one first gets the wait for a lost member (ten minutes) to return. Whoever is still away is [checked on its return](two-rolled-back-drives.md).

## How we know

The simulator copies a drive, cuts the power up to 0.6 s later, and starts the copy first. With witnesses switched off (the planted bug
`RecentCopyTrusted`) seed 41 lost a write. With them, `cargo run --release -p catena-sim -- --seeds 100000` made 3,762 such swaps, in which
or after plain power cuts witnesses kept 3,080 versions, and nothing was lost. It used to drop reads from the snapshot while it was alone. Now they
are checked like any other, and the planted bug `LoneSurvivorTrusted` fails them. It leaves out a snapshot that holds a write which was later dropped.

At first the fault ignored the marks, so the manager recognised most copies, and the planted bug survived until seed 2,070.
