# One check for each block

**Summary.** A block had a CRC-32C from writer to reader, and half an XXH3 that each drive computed again on every read and write.
At format level 5 it has one 64-bit XXH3, bound to its chunk and its number. A server does not touch the bytes of a read that it does not cache, and hashes a write once, as it arrives.
The servers' processor time for each GiB read fell from 0.75-0.82 s to 0.55-0.56 s.

## The problem

A CRC is linear, so all blocks of records that end with their own CRC have the same one. That caused four bugs. One fix added [the drive's hash](bugs/lost-write-hides-behind-the-same-checksum.md),
which never left the drive. So the server had to hash every read, and [a repair could not use it](bugs/repair-took-a-block-of-a-dropped-write.md).

## Choices

Only the chosen design was built. The others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Where the block's place comes in | Combined after hashing, so a payload can go to any chunk | As the seed: each copy to another chunk would need a second pass |
| A chunk with old and new blocks | One kind for each record. A partial write keeps the old kind until the scrub | One for each block: every answer would have to carry both kinds |
| Who picks the stored kind | The drive, by the level that it has recorded. Servers accept either kind | The writer: one client could then prevent a rollback |
| The stored form | Two words for each block where there was one, so the count gives the kind | New variants of every change in the log |
| Conversion | The scrub replaces the record, with the hashes that it has just computed | Rewriting the data |

Two copies of one version can have different kinds for days. So `fsck` compares digests only within a kind. A joiner that holds a block which the members have lost cannot compare
checks of different kinds, so it reads the block. A lost block's check cannot be converted, so its chunk keeps its CRCs until it is repaired.

Drives used to record the level from a background thread, up to a second late. A new drive's first chunks would have had CRCs, so writes now record it first.

## Measurements

`testing/measure/from-drives --gib 4 WORKLOAD --seconds 6`, on 32 quiet cores of an AMD EPYC, three times in turn. The commits are `5c8cacda` and `568fc9de`. In `read`, 89% of the bytes came from the drives.
The figures include the change from `xxhash-rust` to `twox-hash`, which was not measured alone.

| | Before | After |
|---|---|---|
| `read`, GiB/s | 7.25, 7.62, 7.82 | 7.96, 7.79, 8.09 |
| Servers' CPU-s for each GiB | 0.82, 0.77, 0.75 | 0.55, 0.56, 0.55 |
| All CPU-s for each GiB | 2.65, 2.58, 2.47 | 2.40, 2.47, 2.43 |
| `checkpoint`, GiB/s | 1.49, 2.19, 2.19 | 2.43, 2.61, 2.61 |
| Servers' CPU-s for each GiB, with the restore | 1.95, 1.65, 1.67 | 1.08, 1.05, 0.98 |

In `read`, the rest of the machine took about 0.07 CPU-s more for each GiB. We had expected a tenth of that from the hosts' slower hash, and did not profile it.
A first comparison on a machine with a load of over 100 showed nothing: the runs of one binary differed by more than the binaries did.
