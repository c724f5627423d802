# A snapshot that passes for the real drive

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

While no witness is up the survivor serves reads, because any one member must be enough. It takes no writes and no spare for the ten
minutes that any lost member is waited for. That is a real cost: before, a lone survivor got a second copy at once.

A copy made with `cp`, `tar` or `rsync` can be told after all, since it cannot keep a file's change time or inode number. Such a survivor
serves nothing, and waits without limit. That leaves [snapshots of the device](../docs/semantics.md#when-something-fails).

## How we know

The simulator copies a drive, cuts the power up to 0.6 s later, and starts the copy first. With witnesses switched off (the planted bug
`RecentCopyTrusted`) seed 41 lost a write. With them, `cargo run --release -p catena-sim -- --seeds 100000` made 3,762 such swaps, in which
or after plain power cuts witnesses kept 3,080 versions, and nothing was lost. It leaves out the two cases that we do not promise: reads from
the snapshot while it is alone, and a snapshot that holds a write which was later dropped.

At first the fault ignored the marks, so the manager recognised most copies, and the planted bug survived until seed 2,070.
