# An index without room

**Summary.** A drive whose index could not grow [refused fences and did not open](bugs/full-index-stops-reads.md). Its writes to the index now wait in memory, while the log keeps the changes.
A fence or a cancel thus needs only the log. That also lets preallocation start small: an empty drive takes 0.8 MB, where it took 24.6 MB.

## The index

| Option | Outcome |
|---|---|
| Let a full index take more records | [Tried earlier](bugs/restored-drive-brings-back-a-failed-write.md). The drives then could not be opened. |
| Open without a checkpoint, and replay the log into the catalog | Not built. The allocator, the totals and the digests would each need a second way to load, and a running checkpoint would still fail the drive. |
| Queue the file's changes beneath the B-tree | Chosen. To the tree it is a slow disk, and the file is always in a state that a crash could have left. |

The log's room is still finite. While the index is behind, writes with bytes are refused at once, fences when an eighth of the log is left, and deletions at a sixteenth.

## The log

The log, its mirror and the index each had 8 MiB allocated. Each now begins with 256 KiB, and doubles as the log's first lap goes on, up to the old sizes after about 500 batches.

Allocating the ring gradually is not enough. If the file system fills during the first lap, the ring cannot wrap, so a new drive would stop after 64 batches although its index had room.
Resizing the ring needs the file's length and the index to change together, and the previous release takes a mismatch for damage. So the log takes a checkpoint and skips to its next lap.
A second checkpoint records the skip. If that one finds no room, recovery finds the next batch at the ring's start by its seal.

## Measurement

`du` of the storage servers of `catena lab up --etcd --servers 6 --drives 12`, after 25 idle seconds: 1,772 MB with `01a14f72`, and 58 MB now. For 2,880 drives that would be 2.3 GB.
