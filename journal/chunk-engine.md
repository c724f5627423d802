# The chunk engine: direct writes, cached reads, and how we know that it survives crashes

**Summary.** The chunk engine stores file data on one drive, and must write checkpoints at close to the disk's
throughput for little CPU. We compared `O_DIRECT` writes with buffered ones, in two runs each on a busy VM with ext4.
Into fresh space, direct writes reached 2.52 and 3.09 GiB/s and buffered writes 0.30 and 0.32, so writes are direct. To
check crash safety, a test simulates a power cut after every write and sync of a random workload, and the drive
recovered correctly at all 60,894 points. The read path described here, `sendfile` from the page cache, has since been
replaced by [direct reads and the server's own cache](server-cache.md).

Checkpoints must reach 85% of the disk at little CPU, while reads go by `sendfile` from the page cache. All figures
are from one 32-core VM with ext4 on virtio, Linux 6.18, under a load average near 30 from other work.

## Direct or buffered writes

    cargo run --release -p catena-chunks --example throughput -- /tmp 16 4096 2048

Up to `4750ec5` a word after the directory, `direct` or `cached`, chose between the two.

| Two runs each, 4 MiB chunks, durable | direct: GiB/s | CPU-s/GiB | buffered: GiB/s | CPU-s/GiB |
|---|---|---|---|---|
| Write to fresh space | 3.09, 2.52 | 0.05, 0.04 | 0.32, 0.30 | 3.16, 3.18 |
| Write to recycled, cached space | 2.75, 2.49 | 1.12, 0.44 | 2.43, 2.80 | 0.45, 0.51 |
| First read of what was written | 1.64, 1.97 | 0.42, 0.38 | from memory | 0.04, 0.04 |
| Cold read | 2.04, 1.82 | 0.39, 0.30 | 2.01, 2.18 | 0.35, 0.33 |

Beside each pair, `fio --direct=1 --bs=4m --numjobs=16` wrote new files at 1.73 and 2.02 GiB/s and read them at 1.19
and 1.46. Buffered writes are nine times slower into fresh page cache, cost 9 CPU-s for each GiB of three copies, and
would push the corpus out of memory. **Writes are direct** (later, [one copy of a new data set](new-data.md) became an exception). The price is that the first read of new data, at each
replica, comes from the disk. A direct write over
cached pages pays for dropping them, which is the second row. We do not mix the two by size: the kernel fails to
invalidate a large folio that a buffered neighbour has dirtied, and reports that as an I/O error.

One thread writes 1.7 GiB/s of 4 MiB chunks, or 1,350 chunks of 4 KiB a second. Sixteen threads write 13,200 of those,
or 10,600 of 64 KiB. On tmpfs one drive takes 1.9 GiB/s fresh and 3.1 recycled.

A batch syncs the data and then the log. One sync for both would do if recovery verified the last batch's bytes, but
it would then take a flipped bit for an unfinished write, and drop an acknowledged one. Small writes now [ride in the log](small-operations.md)
instead.

## Cold reads

The next bytes in a data file belong to some other chunk, so the kernel's read-ahead is off, and `plan` asks for
exactly its range. A throwaway C probe sent 2 GiB in scattered 4 MiB pieces over 8 loopback connections, twice:

| | cold: GiB/s | CPU-s/GiB | warm, third pass: CPU-s/GiB |
|---|---|---|---|
| `sendfile` alone | 0.87, 1.40 | 2.04, 1.19 | |
| `POSIX_FADV_WILLNEED` first (chosen) | 1.95, 2.06 | 0.50, 0.55 | 0.33, 0.31 |
| 2 MiB folios, by `MADV_HUGEPAGE` and `MADV_POPULATE_READ` | 1.59, 2.13 | 2.34, 1.43 | 0.27, 0.28 |

Warm reads to `/dev/null` had cost ten times more from small pages than from the large folios that buffered writes
leave, and we nearly built the third row for it. That was a wrong guess: much of it was the one pass in which pages
become active, and through a socket the lasting gain is 0.05 CPU-s/GiB, for three to five times the cold cost and up
to 2 MiB of waste at each end of a read. Advising pages that are already cached costs 0.02, so `plan` always does it.

## Space

- An extent's length is in bytes, so a truncate only shortens it and redoes one checksum. That is why a full drive
  can truncate and delete.
- A reservation promises a count of allocated bytes, not addresses: a 100-byte write must reserve a 32 KiB block, and
  handing back the unused part of a real run would leave a gap after every small chunk.
- Freed space rests for 0.5 s, for pages still in sockets, and goes back to the host after two seconds without use.
  Twelve drives on one tmpfs had given everything back 3 to 4 s after a discard.
- Filling that 1 GiB tmpfs first *failed* drives: all twelve saw the same room, allocated ahead at once, and ate the
  slack kept for their logs. Each now takes a 64th of the room at a time, and all twelve then made 3,000 empty writes
  while full. Another program that fills the host to the last byte can still fail a drive.

## Crashes

Every write, sync, rename and punch passes through one function. A test records them under a random workload, and
after each one rebuilds the directory with the unsynced sectors all lost, half kept, mostly kept, and all kept. The
drive must open as a state of the reference model no older than its last promise, with its free space really free. At
one point in twenty it also crashes again at every step of the recovery.

    cargo test --release -p catena-chunks many_more_crashes -- --ignored --nocapture    # 60,894 points, all pass

We then broke the engine in ten ways, to see the tests fail. Eight were caught at once: no data sync, no log sync, no
directory sync, space freed before its commit is durable, pins ignored, the ring overrun, sectors unchecked, and a
corrupt block given a good checksum. Dropping the batch's checksum was not, because every record fitted one sector
and could not tear; the workload now has long records, and catches it. Dropping the sync of the index at open is
still not caught, probably because redb syncs when it opens; it stays, so as not to depend on that.

The throttle's test found a race in the throttle: while one thread read the rate from the file, others went by
at the old rate, which at first is none.
