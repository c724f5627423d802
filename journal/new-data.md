# New data: in the cache, or around it?

**Summary.** Writes bypassed the page cache, so a data set that had just been loaded was first read from the disk. We
therefore wrote one of the three copies through the page cache, but only while memory was free and no job was reading
from that drive, so that a checkpoint could not evict training data. In two runs on one disk, the first second of
reading a new 4 GiB set rose from 1.7 and 5.0 GiB/s to 13.2 and 13.0. The server's [own cache](server-cache.md) has
since replaced these buffered writes. It still keeps one copy of new data, at the replica that readers ask first.

**Problem.** [Direct writes](chunk-engine.md) keep checkpoints cheap and out of the corpus's memory. But a data set that has just been
loaded is then read from the disk, where other file systems still have it in memory. Sixteen readers of a new 4 GiB set needed up to
five seconds to reach their rate, and a short job never did.

`testing/measure/checkpoints speed readers` on a quiet 32-core AMD EPYC VM with one disk; the two ways in turn, two fresh labs each for each trial.

| | Reads in seconds 1, 2, 3, 4: GiB/s | Read from disk | Writes: GiB/s | Their CPU-s/GiB |
|---|---|---|---|---|
| All three copies direct (`aa239ba`) | 1.7 1.9 3.5 8.7, and 5.0 12.0 14.7 13.7 | 112%, 115% of the set | 0.68-1.33 | 3.3-4.0, and once 6.0 |
| The [home](large-reads.md) copy buffered | 13.2 14.3 14.4 14.5, and 13.0 13.5 13.1 13.9 | 1%, 1% | 1.03-1.25 | 4.0-4.3 |

We had expected buffered writes to slow the checkpoint, as they were nine times slower for one drive alone. With one copy in three, and twelve
drives, they did not. They do cost 0.6 to 1 CPU-s for each GiB, and more where the hypervisor takes free memory back: on another VM, the first touch of a GiB
cost about 2.5 s.

| Option | Verdict |
|---|---|
| Always buffer the home copy | Every checkpoint pays, and pushes the corpus out |
| Buffer it while memory is free | Safe for the corpus, but a checkpoint still pays for a copy that nobody reads |
| **That, and only while the drive feeds no job** (`652a29e`) | Chosen. A data set is loaded before a run, and a checkpoint is written during one |
| Read new chunks back when the drive is idle | Not built: a job that starts at once leaves no idle time, and its own misses already keep the disk busy |
| Keep the received buffers in the server | Not built: no copy, but the kernel could not take that memory back |
| `RWF_DONTCACHE` | Not built: it pays for the copy and then drops it |

A drive *feeds a job* for a minute after a read of 256 KiB or more, unless that file is deleted. Memory is *free* while a tenth of it is unused,
in the machine and in each enclosing control group. So a second data set, loaded beside a running job, is still first read from the disk.

**Why mixing is safe now.** A direct write fails if a neighbour dirties a large folio that both touch, which is why all writes were direct.
A buffered write now first drops its range from the cache, and goes ahead only if `cachestat` then finds nothing there. The folios that
it makes lie within its own range. Before Linux 6.5 there is no `cachestat`, and every write stays direct.
