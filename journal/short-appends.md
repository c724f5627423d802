# What a short append writes to a drive

**Summary.** A synced append of 200 bytes wrote 72 KiB to each of three drives. Its whole block, 16 KiB on average, went to the data file, the log and the log's mirror.
A short append now shares the earlier 4 KiB units of its block with the version before it, and the log leaves out the last unit's padding. Each member writes 15 to 16 KiB, or 18 to 19 during the first lap of a new drive's log.
The `fsync` also costs each of the volume's three witnesses 2.2 KiB, as before.

**State.** This entry describes commit `3c45cc8b`, where its figures were measured. The code is in the product, behind [the shut gate](gates.md) `ShortAppends`.

## Options

| Option | Verdict |
|---|---|
| Append in place | No. A torn sector would damage bytes that had been acknowledged. |
| Share units, and never rewrite the block | A log's chunk would have 1,024 extents. Its record, which each append logs, would pass 10 KiB, and a read would take 1,024 requests. |
| **Share units until the block is complete** | Chosen. The append that completes a block writes all of it, which adds 200 bytes to the average. |
| No inline copy in the log | 12 KiB by calculation, but two syncs for each append. Not built. |
| Log only the change to the record, and only the new bytes | Also about 12 KiB, since each file gets a page at least. Recovery would depend on earlier batches. Not built. |

The cache knew a block by its first address and its length. Two versions can now share both, such as an aborted append and its replacement, so it uses the last unit's address.
A block that this drive found corrupt shares nothing.

## Measurements

The sectors in `/sys/block/*/stat`, on the drives of `testing/measure/from-drives`, for successive runs of 2,500 appends with `fsync`. The machine was busy, and each append took 7 to 19 ms.

| KiB for each append | First run | Later runs |
|---|--:|---|
| A member | 18.0 | 14.9, 15.4, 15.9, 15.8 |
| A member, after 1.5 MB in one write | 18.9 | 15.7 |
| A witness | 2.5 | 2.3, 2.3, 2.4, 2.2 |

`testing/measure/write-costs --patterns synced-lines` gives 72 KiB before and 26 after. It adds up all twelve drives, including witnesses and idle ones, starts each file on new drives, and uses `pwrite`. We have not traced all of that difference.

The figure rises along a chunk, because the record has a check for each block. A commit that no other write follows within 50 ms gets a page of its own in both logs, so a slow log on an idle drive costs 8 KiB more for each line.
