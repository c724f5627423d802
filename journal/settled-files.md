# Only recently written files wait after a power cut

**Summary.** After a power cut a chain waits for all three drives, because any two may have lost the same writes. One dead drive of 48 thus stopped every loader until an operator ran `catena trust`.
Now the surviving members serve each chunk whose file's last write they had at least 35 s before the cut. Such a chunk is *settled*.
The chain's state does not change, and it takes no writes, so nothing has to be undone if the drive returns. Reads on other chains cost one more byte.

**State.** This entry describes commit `3c45cc8b`, where its figures were measured. The part of the drives, the manager and the chunk client is in the product, behind [the shut gate](gates.md) `SettledFiles`. Meta's part is only in that commit and in `900dbf0b`.

## The options

| Option | |
|---|---|
| The manager runs `catena trust --accept-data-loss` by itself after a while | The chain would take writes and be rebuilt. But recent files give `EIO` where they should wait. And a server that is merely slow to boot returns to a chain that has gone on, so that only an operator can end the doubt. |
| Announce a provisional [rollback](data-in-doubt.md), and serve all reads | Every reader that does not ask meta, such as the survey of a restore, would take the chain for complete. |
| **The chain goes on withholding reads, except those that say meta has cleared them** | Chosen. Whoever does not ask waits, as before. |

Only the last was built.

## How it works

1. Each drive saves its *settled age*: the volumes' revisions, and the chains that it served, as of 35 to 40 s earlier (`types/src/settling.rs`).
2. When a drive returns from a reboot, the manager stores that age for each of its chains (`planner/departures.rs`). An old copy gets none, and nor does a drive that had joined in those 35 s.
3. Meta asks the manager once for each version of a chain that withholds reads. A chunk is settled if its file's last write epoch had ended by that revision.
4. A host whose read meets such a chain asks meta, and marks its request. The answer is for one chain version, and a replica serves only requests that name its own.

## What we nearly got wrong

- **The drive's ordinary age is not enough.** It lags by under 2 s, and a cache that ignores flushes can keep that record and lose the data before it. An operator who accepts data loss takes that risk, but nothing may take it silently.
  The chain simulator now has such drives, and catches the planted bug `SettledAtOnce`. What is left is two drives of a chain that both keep a write and lose one from 35 s earlier.
- **An append after the cut would have blocked its own file**, since an open write epoch counts as "now". An unproven chain takes no writes, so the leader remembers which files were settled there when their writing began.
  It does so in memory, and for one chain version. A file that was opened for writing before the chain's survivors had been compared, or under an earlier leader, waits.
- **A truncated file keeps a write epoch until its next write.** That epoch has changed no byte inside the file, so it does not count here.

## What still needs the operator

The chain has two copies and takes no spare until `catena trust` or `catena forget`. In a cluster of three drives every chain has the dead one, so nothing can be written until then.

## How we know

The file simulator compares the chains with an earlier copy of themselves, and fails if meta calls a chunk settled that differs. It catches `SettledForGood` and `ReopenedFileSettled`.
`testing/regressions/test_settled_files.py` has the whole path on a real cluster.
