# Chunks move off a chain that has one copy

**Summary.** When two racks fail, about one chain in 22 is left with one copy, and takes no writes until a spare has copied all of it: 22 minutes at full size.
New chunks already went elsewhere, but a log's last chunk did not, and a dead host's file could not be written at all.
Now whoever must change such a chunk copies it to another chain, as with a [frozen chunk](copy-on-write.md). Storage servers and the manager know nothing of this.

## The options

| Option | |
|---|---|
| Let one copy take appends | A synced write would then be lost with one more drive. |
| Have the spare copy the wanted chunk first, and count as a second copy of that chunk | Covers every kind of write. But a joiner would hold acknowledged data without being able to take the chain over, which changes each rule about holders. |
| End the chunk where it is, and begin another | Offsets would no longer give a chunk's index. |
| **Copy the chunk to another chain** | Chosen. It costs at most 4 MiB read and written, once. |

Only the last was built. It has three cases.

## An owner

The owner gives up its patch once the chain table shows one copy, reads the chunk, adds its bytes, and creates the result elsewhere. Its next commit publishes the copy.

A frozen chunk's copy has a new generation. But a log's last chunk was usually created in the present epoch, and the owner cannot get another epoch without first committing the bytes that are stuck.
So the copy keeps its identifier, and only its chain differs. Two rules had relied on that never happening:

- Meta deletes the old copy, and may repeat that deletion at any time. So the chunk never returns to a chain that it has left in the epoch, or on which it lost a hedged write.
  The simulator showed the price: in a cluster of three chains, a chunk's third move has nowhere to go, and waits as before.
- A backup may name the old copy. Meta now compares chains as well as generations when a commit replaces a chunk, and keeps that copy as it keeps any other.

If the copy fails, for lack of room or because of a lost block, the owner goes back to waiting for the patch.

## A shared log

A failed append already made meta recall the leases, fence the last chunk's chain and trim the chunk. If that chain lacks copies, meta now copies the chunk's valid bytes to a new generation instead.
That needs no fence, since late appends can reach only the old chunk.

Shared overwrites still wait. One that is under way may have been read already, so repeating it on a copy could undo a later write.

## A dead writer's file

Readers could already go on after a fence on one copy. The next writer could not, because [that fence can be lost](bugs/fence-on-one-copy-let-late-writes-land.md), and the dead host's late write would then replace synced bytes.
Meta now freezes all the file's chunks, so each later write goes to a chunk that the dead host never knew. Copying every chunk on the short chains at once would be exact, but moves 45 GB of a 1 TB file.
The cost is that of a snapshot: the first small overwrite of each chunk copies it. A file that is only read meanwhile is not frozen.

Readers used to wait five seconds for a second copy before that fence, which put them at 15 s. They now wait one, and none if the chain has been short for five.

## A wrong guess

We first read the old chunk with an ordinary read, and took its cost for small. Such a read makes the last member commit the write that was under way, so the chain loses its heirs.
[That could lose a synced file](bugs/move-cost-a-chain-its-heirs.md). The move now asks for the last acknowledged version, since it has the other bytes itself.

We also moved too eagerly. Just after `catena trust`, a host with an outdated chain table moved a chunk off a chain that already took writes. A moved chunk is a copy like any other:
if its old chain later proves to have lost writes, the copy is not put in doubt. So an owner now checks the chain again after its read, and waits 4 s for a chain that is comparing its copies.

## Measured

Two racks of twelve died under 64 logs that sync each append. The drives were throttled to 8 MiB/s, and each chain held 14 MiB. Each figure is one run, on three cores of a very busy machine.

| | Chains with one copy | Logs that waited over 3 s | The three longest appends, s |
|---|--:|--:|---|
| Before | 3 | 5 | 3.5, 4.8, 4.9 |
| With moves, and [repair paced by the queue](resync.md#under-load) | 6 | 13 | 4.2, 4.5, 6.5 |

This shows no gain, and misses the target of 6 s once. Such a chain is copied in 2 s, so there is little wait to save. And appends probably now queue behind two chunks of repair on each drive, which take a second at that speed; we did not trace it.
The gain is that the wait no longer grows with the chain: the regression tests keep the chain from being repaired at all.

## How we know

The file simulator leaves chains with one copy, and kills hosts meanwhile. In the logs' workloads it allows 1.5 s for that, if the chunk has chains left to go to. It catches the planted bugs `MovedToChainLeft` and `LoneFenceTrusted`.
We first expected the checks of histories to catch them, and they did not in some hundreds of seeds: each needs a late message at just the wrong moment. So the simulator checks the two rules themselves.
`testing/regressions/test_short_chains.py` has the cases on a real cluster.
