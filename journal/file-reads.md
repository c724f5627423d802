# Reading files: check the lease afterwards, and stay out of the way

**Summary.** A read must reflect every write that has returned on any host, but it should neither ask the metadata
service each time nor block writers while it is stalled. So the client reads under its lease on the file, checks
afterwards that the lease lasted throughout, and repeats the read if it did not. Sixteen readers got a median of
12.2 GiB/s, against 15.0 from a bare FUSE server that only relays reads (three runs, drives in memory). Splitting one
read over four threads gained nothing here, although [a second attempt](large-reads.md#one-reader) gained a little. The
read-ahead in this entry has since been replaced by [the host's cache](host-cache.md).

**Problem.** The main job is random reads of 1-8 MiB. Whatever the file layer adds to them is paid 2 TB/s over, and yet a read must
reflect every write that has returned on any host.

## Who waits for whom

| Option | Verdict |
|---|---|
| A read holds the lease, and a recall waits for it | A read stalled on a dead chain would stall every writer of the file. Not built |
| Ask meta after each read | A round trip for each, and meta in the path of the corpus. Not built |
| **Record the lease's generation (a count of the times that it has ended), read, and compare once the bytes have arrived** | Chosen. It looks at the inode briefly, twice. A recall waits 50 ms at most, and the read is then repeated |

The recall's wait of 50 ms is needed only for progress: under steady contention a read would otherwise be repeated for
ever. A read that failed makes the same comparison, since a chunk may rightly be deleted once the lease has ended.
`open` costs no call to meta, because each lookup already registers the client's use of the inode, which keeps the inode
alive.

## Measured

`catena lab up /dev/shm/lab`, then `catena bench read /dev/shm/lab/mnt/0 --seconds 2` with the flags below. A quiet 32-core machine, drives
in memory, every byte verified, the two builds in turn, three runs each. GiB/s, and the machine's CPU-s for each GiB.

| | One thread for each read (`65b7302`) | A lone read split over 4 threads (`7047cf4`) |
|---|---|---|
| `--readers 16` | 12.0 / **12.2** / 12.6 at 1.46 | 12.4 / **13.3** / 13.8 at 1.37 |
| `--readers 2` | 2.76 / **2.86** / 3.12 at 0.77 | 2.88 / **3.01** / 3.15 at 0.99 |
| `--readers 1` | 1.53 / **1.60** / 1.76 at 0.77 | 1.59 / **1.63** / 1.67 at 1.15 |

A bare FUSE server that only relays reads gave 13.6 / **15.0** / 15.7 at 1.18 to `fio` in the same runs, and `fio` verifies nothing.

**Wrong guess.** We expected a lone reader to be held back by one thread receiving and checksumming. Splitting gained nothing for half as
much CPU again, and was removed; [a second try](large-reads.md), with a pool of threads, gained a little and stays. (With 16 readers
it hardly ever split, so that row shows the noise.) The pieces of a read that spans
chunks are already fetched in parallel, by one thread.

| `--readers 1 --sequential` | `--read-ahead-mib 0` | Default |
|---|---|---|
| `--size 100K` | 0.49 / **0.52** / 0.55 | 1.10 / **1.26** / 1.33 |
| `--size 4M` | 1.56 / **1.78** / 1.82 at 0.61 | 2.08 / **2.17** / 2.21 at 0.89 |

[The host's cache](host-cache.md) has since replaced this read-ahead. It cost a copy, so a reader had to earn it: three small reads in a row, or 24 MiB of large ones. The second limit is above 16 MiB because
an older kernel cuts one random sample into consecutive requests, which look sequential.

## What went wrong

- **A read cut at a size that had since grown.** The size is taken first and the bytes later, so a write across the old end could be seen in
  half. We saw this by argument for shared files and confirmed the size afterwards, but missed that an owner's own threads can do the same.
  `catena-test chaos` found that (`ad65d55`), and a review found that the cure made a reader chase appenders (`333f5e4`).
- **The first tests could not see the central check.** We broke the client on purpose (`cargo test -p catena --test files`):

| Broken | Caught by |
|---|---|
| A shared file's holes are trusted | The model, at once |
| An owner's read ignores a send that ended meanwhile | The owner's flush test: "no moment had [943, 992, 991]" |
| The lease's generation is not compared after the read | Nothing, since reads end within the 50 ms. A new test cuts the reader off from the chains, and then reads "lon" for "longer" |
| A grant that its recall overtook is adopted | Not by the model or the sharing tests: the race is too rare. A unit test covers it |

With the meta leader killed or frozen under `catena bench append --tail` (`lab up --etcd --mounts 3`, a busy machine), the longest call took
1.00, 1.04 and 1.03 s, and 1.31, 1.27 and 1.31 s.
