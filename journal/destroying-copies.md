# When a copy may be destroyed, and what a damaged drive may serve

**Summary.** Three pieces of code decided whether a copy could be discarded or its drive reformatted, and each lacked a check that another had.
A drive with a damaged index was either believed whole or not opened at all. One function of the manager, `need_for`, decides on every discard and reformat.
A damaged drive that it refuses is *salvaged*: it serves the pages of its index that can be verified, and no others.
In a lab with one dead drive, one damaged index and one corrupt block that nobody had read, the block was lost for good before, and is repaired with this design.

## The problem

| Who decided | What it did not ask |
|---|---|
| The manager, for a discard | Whether the copy is newer than the members ([bug](bugs/restored-table-erased-the-new-servers.md)) |
| The manager, for a damaged drive that still worked | Whether the members lack a block, or have damaged indexes too |
| The server, for a drive that had stopped | Those, how many copies are left, and whether the copy is preserved for the operator ([bug](bugs/last-good-block-was-reformatted.md)) |

Keeping a damaged drive is of use only if it can be read. redb's check ends at the first bad page, so a drive that was opened after it [served old pages](bugs/unverified-index-pages-were-believed.md),
and one that was not [withheld a last copy](bugs/zeroed-index-sector-closed-a-last-copy.md).

## Reading a damaged index

Only the last option was built. The others were rejected from reading the code.

| Option | Why not |
|---|---|
| Never open such a drive | One sector makes a whole last copy unavailable |
| Refuse every page that redb's check had not reached | On average half the index is lost, and always redb's allocator, which it checks last. The drive could not open |
| Give redb a stand-in for the bad page | Its parent has a 128-bit hash of it |
| Walk the tree ourselves | Chosen |

The walk is about 130 lines, and depends on redb's file format. A page counts only if its hash matches its parent's, so a change of format can leave pages out but cannot let one in.
A healthy drive never runs it. The rule that told a restart from a reboot is gone, since a verified page needs no such guess.

The first version let a salvaged drive join any chain. Its own resync then met the bad page, and it stopped 50 to 150 ms after each opening, so the block that it alone had was not fetched in 120 s.
So the walk also notes which chains each bad page may concern, from the keys in its parent. The drive neither lists nor joins those, and is a sound copy of all the others.

A salvaged drive still stops when a request meets a bad page, because redb refuses all work after one failed read. Its server opens it again after ten seconds.
Debug builds of redb read every page when they open a file, so its assertions are off in our debug builds.

## How many other copies are enough

| Option | Why not |
|---|---|
| One member that serves | It may have a corrupt block that nobody has read |
| The chain's minimum of sound members | Three drives of which two are damaged would never heal, and the chain would stay read-only |
| That minimum, or one sound member that has just read all its chunks back | Chosen |

The read-back uses the list of lost chunks: the member lists every chunk of the chain, and a chunk leaves the list once it reads intact. So it is repaired from the salvaged drive if it can be, and the manager needs no second kind of report to wait for.
A drive of which nothing can be opened is reformatted without a read-back, since no repair could use it. It is still kept while a chain that it holds is down, unproven or lacks a block, because its error may pass.

## What is left

- A resync does not ask `need_for`. It overwrites a copy chunk by chunk, keeps the blocks that its source has lost, and is barred by the same test for absentees.
- A block that is corrupt on every drive keeps a damaged drive of its chain from being reformatted, until the file is deleted or an operator empties the drive.
