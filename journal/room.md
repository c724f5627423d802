# Room: promising space before a write is buffered

**Summary.** On a full cluster every `write` succeeded, and only `close` failed. Many programs ignore that error, so a save could raise nothing and leave an empty file.
Meta now promises *room* on the drives before a write is buffered, in the grant that already carries quota. The manager limits those promises to a third of what the chains
can still take. With a petabyte free, each of 24,000 files gets 4 GiB in a reply that it waits for anyway, so a checkpoint makes no extra call.

## The problem

Trials with training jobs found that `pickle.dump(state, open(path, "wb"))` left 0 bytes with no exception, and that another job's log lost its 53 accepted lines and then refused all writes.
The drive that refuses a chunk does so seconds after the `write` has returned. [Quotas](quotas.md) had the same problem, and solved it with a grant.

Free space differs from a quota in four ways. The figure is half a second old, volumes share it, it is spread over drives, and overwrites use it.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Write through when `df` shows little space | 3,000 hosts buffer 750 GiB on a figure that is a second old. A threshold that is safe for them puts every lab into write-through. |
| Keep refused data until there is room | `close` and every reader of the file would wait without limit, and so would its removal. |
| Reserve on the drives, for each chunk | A round trip to three servers before each chunk is buffered, and the chain could no longer be chosen late. |
| A budget for each host | A second protocol beside the grant, which appends through meta would still need. |
| **Room in the quota grant** | Chosen. Owners, range leases, appends and shared writes already pass through the quota's checks, and the previous release's mounts obey it too. |

## How it works

**The drives.** A drive refuses *new* chunks once it is down to its reserve: a 64th of its capacity, and at most 512 MiB. A new chunk can go to another chain, and the next line of a log cannot.

**The manager** fills all chains evenly on paper, stops each at its first full drive, and takes the total as the free space. The old figure, the sum divided by the copies, gave 37 TiB for drives of 122 TB, 8 GiB and 8 GiB.
Drives in one file system share its free space. A margin (a thousandth, at least 32 MiB) and all preallocations are taken off.

Each meta leader claims its share ten times a second. The shares add up to a third of the free space at most, because with three copies any choice of chains, carried on until none has room,
places at least a third of what the best choice would. Ordinary choices place nearly all of it, so the rest covers hedged copies and the promises of a failed leader. Nothing is stored.
The cost is that the last of the space is handed out in rounds of about half a second.

**Meta** counts room as held until its bytes are on the drives, and then as spent until a later measurement. An owner says in each request how much it has not yet sent.
A write that is beyond the limit but within the free space waits its turn. One that does not fit waits up to 10 s if other promises or deletions may free some, and is otherwise refused at once.

## Wrong guesses

- *Counting everything since an owner's last commit is close enough.* Bytes that are already on the drives then count twice, for 5 s. A checkpoint would stall at a quarter of the free space.
  Hence the unsent bytes in the request, and the recall of range leases while room is short.
- *The allocated size says what a write takes.* A write into a sparse chunk leaves it unchanged, and takes up to 4 MiB. So overwrites use the grant too.
- *Ten seconds is enough to wait.* With slow drives, a third of the free space stays promised for longer, and writes that fitted were refused.
- *Refusing the `write` is enough.* Python buffers `st_blksize`, 128 KiB, and writes the rest of a file inside the `close` whose error it ignores. So a first write of up to that size,
  or one shorter than its predecessor, may use the margin, and creating a file fails before the margin runs out.
- *A last write is seldom the longest.* A pickle of 66 KB and then 100 KB was cut short in 122 saves in a row. A file's first MiB may now take full buffers from the margin.
  Refusing to create files as soon as the cluster is full cured it too. But that leaves out files that exist, and refuses small files that fit.

## What remains

- No file system can tell that a write is a program's last. If the refused write is the one inside an ignored `close`, past the file's first MiB, and no shorter than the one before, the program sees nothing, as on a local disk.
- Another program that fills a drive's file system takes room that was promised. The chunk tries other chains for 8 s, and the writes are then dropped with the usual errors.
- A host that is silent past its lease loses its room if others are short of it.
- The kernel tells the mount of stores to a mapping only at write-back.

## Repair

A rebuild took every free byte: with twelve racks 90% full and one down, 13 of 40 checkpoint files failed. A spare must now keep 4% and its reserve free, unless the chain is down to one copy or takes no writes.
In the planner's model, a first version still left a drive of 1 TiB with 10 GiB, because it counted only joins that were copying in the background. All of a drive's joins now count.

## Tests

`testing/regressions/test_full_cluster.py` fills labs through every path. Thirteen of its tests were run on the earlier code, and all failed.
Models in `meta/src/volume/tests/room.rs` and `manager/src/planner/tests/space.rs` catch the five planted bugs of `Bug::FOR_MODEL_TESTS`.
