# The chunk index: a log of our own in front of redb, with a checksum in every sector

**Summary.** Each drive needs an index of 10 million chunks that opens within 10 s of a crash, and that reports
corruption instead of returning wrong records. Neither embedded database that we tried was safe as it comes. In 300
trials with one flipped bit, redb silently lost records 15 times and fjall 5 times, and redb in its quick-repair mode
returned a wrong value 275 times. So we put a checksum in every 512-byte sector beneath redb, and a write-ahead log of
our own in front of it. In one run on a virtual disk, an index of 10 million chunks opened after a crash in 1.1 s, with
185 MiB of memory. Opening has since come to [verify the whole index](bugs/lost-index-write-served-old-data.md), which takes about ten times as long.

A drive holds 10 million chunks of 128 block checksums each: 6 GB of records, and 256 MiB of memory. It must open
in 10 s after a crash and commit in about one sync. A flipped bit must give an error: a panic aborts the server
with all its drives, and a silently older index breaks the promise that the manager relies on when it promotes.

## The candidates as they come

A throwaway probe, on ext4, with other work loading the machine (one run each, so trust only the large
differences). It loaded 1 million records of 576 bytes into a store with a 48 MiB cache, made 300 durable commits of
8 records, and exited without closing. For the flips it wrote 1,000 records in 100 commits, exited likewise, flipped
one bit in a random non-zero byte of the files, reopened and read everything, 300 times.

| | redb 5.0.1 | redb, quick repair | fjall 3.1.13 |
|---|---|---|---|
| Durable commit | 2.4 ms | 5.3 ms | 1.7 ms |
| Open after a crash | 1.96 s | 0.015 s | 0.33 s |
| Random lookup | 7.6 µs | 7.6 µs | 70 µs |
| Peak memory | 53 MiB | 53 MiB | 107 MiB |
| Flips: error / harmless | 272 / 13 | 0 / 23 | 294 / 1 |
| Flips: **records silently gone** | **15** | 0 | **5** |
| Flips: **wrong value / panic** | 0 | **275 / 2** | 0 |

None is fit as it is. Plain redb walks the whole file after a crash (20 s at 10 million, by extrapolation), and
otherwise checks no page that it reads. Both it and fjall sometimes opened without their latest records: a store
that checksums a whole commit cannot tell a damaged last commit from a torn one. fjall also has no way for a test to
supply the disk. RocksDB was not tried, for its C++ build.

## What we built

- **Each 512-byte sector carries its own CRC**, in the log and, through redb's storage backend, in the tree. A crash
  leaves a sector old or new, and both pass; so a sector that fails is damage, never a tear. A 4 KiB page takes nine
  sectors, 12.5% more. The price is an assumption: a disk that tears *within* a sector makes the drive start over.
- **A ring of 8 MiB takes the commits**, and redb takes a quarter of the ring at a time in one quick-repair
  transaction, in the background. The slow commit is paid once in 512 batches, and opening replays one ring at most.
- **Used space is a table of joined runs**, so opening reads no chunk's record. A bitmap of 4 KiB units would be
  1.3 GB for 42 TB.

    TMPDIR=/var/tmp cargo test --release -p catena-chunks ten_million -- --ignored --nocapture

Whole chunks, with a gap after every fourth (2.5 million free runs). The index is never closed, and is dropped from the page cache. One run,
on ext4 on a virtual disk, which its host may have cached:

| Chunks | 1,000 | 10 million |
|---|---|---|
| Index | under 1 MiB | 11 GiB |
| Open | 5 ms | 1.1 s |
| Peak memory | 7 MiB | 185 MiB |
| Find a random chunk, index in the page cache | 6 µs | 19 µs |
| The same, just after opening | 16 µs | 289 µs |
| Checkpoint of 400 random changes | 45 ms | 54 ms |

The same command then reads real bytes from the device, 1 to 3 MiB of a chunk as a sample does, from the two drives in turn. Three quiet VMs made five rounds each; these are medians and ranges, in MiB/s.
There a full drive opened in 0.5 s, and finding a chunk just afterwards took 120 µs.

| Readers | The large index is | 1,000 chunks | 10 million | Ratio |
|---|---|---|---|---|
| 8 | On the device, but for its inner pages | 4,458 (3,430-5,256) | 4,971 (2,407-5,256) | 1.12 |
| 8 | In the page cache | 4,579 (3,582-5,534) | 4,779 (3,346-5,075) | 1.04 |
| 1 | On the device, but for its inner pages | 2,530 (2,189-2,681) | 2,230 (1,159-2,594) | **0.88** |
| 1 | In the page cache | 2,431 (1,956-2,618) | 2,573 (2,098-2,643) | 1.06 |

So a full drive's throughput is within the noise of an empty one's. A lone reader pays a tenth of a millisecond for each chunk whose leaf is not cached, since the leaf says where the bytes are. Some rounds were much worse, and on a smaller VM two of ten with eight readers
fell to a third. We suspected the kernel's read-ahead on the index, but turning it off on three more VMs changed nothing (0.90 and 1.00). Our first comparison made the cached index look five times *slower*; that went once both drives were read with the
page cache equally full.

Memory grows with the number of free runs, so twice this fragmentation would pass 256 MiB.

## Wrong guesses and limits

- We assumed that redb reports every failed write. With its cache set to zero, the test that fails each write in
  turn found one that it swallows on purpose, while trimming the cache. Our backend now remembers it.
- At first damage was found only when a sector was read, which for a cached page or the log meant at the next start.
  After a power cut that is the worst moment, because several drives find out together. The scrubber now reads both
  files from the device without locks, and rereads a bad sector with writers blocked. A checkpoint repairs the log. In
  the index, the CRC can locate one flipped bit, which avoids copying 42 TB back onto the drive. After worse damage the
  drive is emptied and refilled, once its chains can do without it. We rejected rebuilding the tree from redb's cache,
  as that holds 48 MiB of 11 GiB. A sector that reads as all zeros still looks unwritten.
- A disk that acknowledges and then loses its *last* writes looks like a crash. The manager catches that, by remembering
  each drive's count of commits. The index itself catches a batch that is lost from the middle of the log.
