# Bytes that may be old give an error

**Summary.** After `catena trust --accept-data-loss`, a synced overwrite read as its old bytes, with no error, and `catena fsck` did not name the file.
An old copy cannot know what it missed, so the answer has to come from meta. Each file now records where its last write epoch ended, and the manager records until when each copy was current.
A chain that resumes from an older copy says so in its version, and a client that sees this asks meta before it uses an older chunk.
Reads and writes on other chains send nothing more. A file costs 8 more bytes of meta's memory.

## The problem

One server was down while a file was overwritten and synced. The other two drives were destroyed, and the operator brought the chain back from the first.
The old copy has a well-formed chunk with good checksums, and nothing on it differs from a file that was never overwritten. The manager warned that writes *may* have been lost, and the manual said to verify the files by hand.
[Lost appends read as zeros](bugs/lost-appends-read-as-zeros.md), [a dead writer's write could land](bugs/fence-on-one-copy-let-late-writes-land.md), and
[a restore showed later bytes](bugs/restore-misses-a-truncation-that-was-written-over.md) for the same reason.

Three questions follow: which chunks may be wrong, how every reader comes to ask, and how the doubt ends.

## Which chunks

A chunk is in doubt if its file may have been written after the copy was last current. Both moments are revisions of the volume's log, so no clock is involved.

- **The file's side.** All writing happens within a write epoch. When one ends, meta stores the next revision with the inode (`tree/write_history.rs`). An open write epoch counts as "now".
- **The copy's side.** Meta reports its revision to the manager every second. When a member leaves a chain, the manager stores the latest revisions that it knows (`planner/departures.rs`).
  A drive that may have gone back in time is dated by the revisions that it has saved itself, which go back with it.

| Option | Why not |
|---|---|
| A version for each chunk in the layout | Exact, but ten billion rows for 40 PB, and a shared overwrite would have to tell meta its version. |
| The file's `ctime` against the time of the eviction | Free, but it rests on two machines' clocks, and buffered writes land after their `ctime`. |
| A record for each chain when a member leaves | Doubles the records that the manager commits when a rack dies. One record for each drive adds about one in 32. |
| Only the drive's own record | One mechanism in place of two, but it lags by up to 2 s, so a file that was closed just before its server died would be in doubt. |

One number for each file was not enough. A write after the rollback would put the file's untouched chunks in doubt, and a write after a snapshot would put the snapshot in doubt, which is exactly what an operator restores from.
So a write epoch that begins after either saves the old number first, as a *milestone*. Our first plan was to scan the volume at each rollback and mark the files. The milestones make that unnecessary: a rollback is one row for each chain.
A file keeps eight. That limit put a readable chunk in doubt later on, in 15 of 2,500 simulated seeds, so it is 128 while a doubt is open.

Time alone was too coarse, as an existing test showed: a drive's own record lags by up to 2 s, so a file that was synced just before the drive's image was taken gave `EIO`. The log positions that drives record as witnesses
have no lag, but a cache that ignores flushes can keep one and lose the data before it. Instead an owner's commit says whether it has only appended. No byte of an *append-only* file was ever written twice,
so each chunk that has its full length is right, whenever it was written. That covers most checkpoints and datasets.

## How every reader comes to ask

| Option | |
|---|---|
| Meta marks the files and recalls their leases, and only then does the chain resume. This is close to commit `6cb65877`. | The chain would wait for every volume, and a restore waits for every chain, so the two can deadlock. Leases on snapshots are never recalled. |
| Write a mark into each such chunk | No change to clients. But a mark is a write, which needs two copies and space, and makes a returning newer copy count as diverged. |
| A flag in the chain | Drives store chains in a format that has no room for one. |
| **The chain's version leaps to a multiple of 2^32** | Chosen. |

A replica serves only requests that name its version, so no client can read the chain without having seen the leap. Safety therefore depends on no recall and no timer, and holds for descriptors, mappings, snapshots and Python alike,
because all of them read through `ChunkClient`. A chunk's version begins with the chain version of its last write, so chunks that were written after the leap need no question. For the others a host asks meta once for each chunk, and once for each chain after the doubt has closed.

That shortcut is sound only if nothing patches a chunk in doubt, since the patch would give old bytes a new version. So a write must replace the whole chunk, or it fails. Meta's own trims and appends pass the same check.
This also mends a flaw of `6cb65877`, where a sync succeeded for bytes that then gave `EIO`.

## How the doubt ends

- The file is deleted or replaced. Meta closes a doubt once no layout has a chunk that it concerns.
- The missing members return, and are merged. Because nothing was patched meanwhile, the newest version of each chunk is the right one. `6cb65877` failed here: its record was permanent.
- An operator runs `catena accept`.

`catena trust --drives-are-current` marks nothing unless the manager knows better. If a drive that returns later proves the operator wrong, the chain is rolled back then.

## Short chunks

A chunk that ends before its file does used to read as zeros, because a gap looks the same.

| Option | |
|---|---|
| Whoever grows a file first pads its last chunk | Covers sparse files too. But it adds a chain write to each truncation upwards, each write beyond a gap must wait for the chain of another chunk, and the files of levels 1 to 4 would need a pass that pads them. |
| Use `gaps_end`, which meta already has | It is forgotten beyond 100,000 files and at a restore, and a punch does not raise it. Forgetting would turn a gap into `EIO`. |
| **One bit for each file: it has never had a gap** | Chosen. Forgetting it is safe. |

A *dense* file's short chunk gives `EIO`, and each write tells the head how long the chunk must be, so that an append cannot fill the loss with zeros. A punch to the end of a chunk now keeps the chunk's length.
This needs no rollback, so it also catches drives that were wrongly called current. **A file with gaps, or from before level 5, has only the rollback's protection.**

## Restores

The head records in each chunk the epoch of the last write that destroyed some of its bytes, and whether that was only a cut (`types/src/in_place.rs`). The field was there, and unused outside fences.
A restore compares that with the backup's epoch. A chunk that was only cut keeps its first part, and one that was overwritten is in doubt, through the same leap of the chain's version.

We first meant to use the chunk's list of recent writes. It merges its oldest entries, so a log with more than 40 appends since the backup would have counted as overwritten.

The simulation found a case that we had missed, in 2 of its first 150 seeds. Our reading of it: a sparse file is cut within the zeros past its chunk's end, so the trim removes nothing, and the next append looks innocent. Such a trim now counts as a cut.

## What it costs

- If a file is not append-only, all its chunks on the chain are in doubt, although a shared log may have changed only its last. So is a file whose writer held its lease and wrote nothing.
- Until `catena accept --all`, each read of a recent append-only file's chunk on that chain asks meta.
- After a restore, a chunk is in doubt even if only bytes that were appended after the backup have been overwritten.
- Two small changes in meta's log for each new file, in commits that happen anyway. Four to eight more bytes in each write's header.

## How we know

The simulator's seeds from 4,000,000,000 on lose every current copy, and fail if a member serves without an acknowledged write that no rollback covers. 6,000 of them passed.
Meta's simulation compares the chains with an earlier copy of themselves, and fails if a chunk that differs is called clear, after a rollback or a restore. Together they catch the eleven planted bugs in `Bug::FOR_ROLLBACKS` and `Bug::FOR_DOUBTS`.
`testing/regressions/test_older_copies.py` has the cases on a real cluster.

`Tree::written_until` answers "has this chunk provably not changed since then?" for any revision, so it can also decide which files need not wait after a power cut.
