# Caching snapshots on the hosts

**Summary.** On a live directory the kernel can cache almost nothing, and most opens in a large data set cost meta a call. A snapshot
never changes, so the kernel now keeps its names, attributes, listings and pages, and a client fetches its directories in pages that meta
encodes once. Through a bind mount, a second `import torch` took 1.3 times as long as on a local disk, against 3.0 to 4.6 times from a live directory.
That version also served `read` from the page cache, which could give short reads, so this is now done only for files of one page.
With 1,000 clients, an open costs meta 3.7 µs instead of 49. ImageFolder, a new memmap for each batch, and every program that uses
the snapshot's full path miss the goal of 1.5 times the local disk.

All figures come from one machine with 32 cores, shared with other work at a load average of 35 to 250. Data came from memory. The
load makes each FUSE request much slower and the results noisy, so they should be measured again on an idle machine.

## The mount keeps no record of a view

For a live inode, the mount records each FUSE node with its names, sizes and permissions, and restores those records after a crash.
With long timeouts the kernel may keep many millions of views, so the same records would make the mount's memory and recovery time grow without a bound.

They are needed only because files change. So a view's node is its inode number, and nothing is recorded. Two things had to change:

- A successor took a handle on an inode without a node for a leftover, and would have closed it. It now asks the kernel first.
- The client may evict a directory that the kernel still caches. It fetches the directory's attributes again when it finds a view there.

The kernel also caches the targets of symlinks now. That is one switch for the whole mount, and it is safe everywhere, because a target never changes.

## Direct I/O or the page cache

The kernel drops a file's pages at every `mmap` of a descriptor that uses direct I/O. The page cache, in turn, splits a large read into small requests
and copies it once more. Four threads read a 512 MiB file once, in random pieces of 4 MiB:

| | MiB/s in seven alternating runs |
|---|---|
| Live directory, direct I/O | 557, 2,244, 2,436, 1,714, 778, 1,935, 1,679 |
| Snapshot, direct I/O | 2,308, 2,963, 2,701, 2,118, 1,663, 2,181, 1,686 |
| Snapshot, page cache | 1,035, 1,066, 960, 876, 609, 1,093, 1,049 |

The live directory was read first in each run, which probably explains its lower figures. Neither choice suits every program, and `OPEN` does not say what will follow. Our first design (`135e221`) was:

- Files of up to 256 KiB use the page cache. That limit was not tuned.
- A larger file uses direct I/O until the kernel asks for its pages, which a mapping does. Later opens then use the page cache.
- If the pages are read in runs of 512 KiB or more on average, later opens return to direct I/O. The first version lacked this rule, so one mapping would have halved a file's throughput for good.

**That design gave a wrong answer, and was removed.** An independent check read 401,408 of 1,525,248 bytes from a deleted snapshot, with no error, once in 386 such reads.
If the first pages of a read are cached and a later one fails, the kernel returns what it has copied. A lost chunk would do the same in a snapshot that still exists.
Catena promises that missing data is never a short read, so only files of one page now use the page cache. The price is that each `mmap` of a larger file drops its pages, as on a live directory.

## Real programs

These figures are from the first design.

    testing/measure/real-programs MOUNT MOUNT --only import-torch image-folder memmap-per-batch --snapshot target/release/catena [--bind]

The figures are times for the second pass, as multiples of the local disk's time in the same round. The data was written once and read in every
round: 5,000 images, and 256 MiB of tokens.

| | Through the full path | Through a bind mount |
|---|---|---|
| `import torch` | 2.7, 2.1, 2.4 | 1.3, 1.3, 1.3 |
| ImageFolder | 1.9, 2.6, 2.7, 3.2, 1.5, 2.1 | 1.3, 0.7, 2.0, 5.0, 1.4 |
| A new memmap for each batch | 17, 12, 14, 22, 3.2, 33 | 2.8, 2.0, 3.8, 1.5, 1.1 |

Once a mapping's pages are cached, `mmap`, `fstat` and page faults cost no more than on the local disk. Two kinds of request remain:

- **Each open.** `OPEN`, and the `ioctl` with which Python asks whether a file is a terminal, took 9 and 13 µs at best, against 3 and 1 µs locally. FUSE can skip `OPEN` only for a whole mount.
- **The live part of the path.** Each use of `DIR/.snapshots/NAME` costs three lookups and three permission checks, and numpy resolves every prefix of the path again.
  Only a [cache of live names](path-requests.md) would remove them.

The wrong guess was that caching inside the snapshot would be enough. The path that leads to it costs more than everything else together.

## Opens without meta

| Option | Why, or why not |
|---|---|
| The prefetching of live directories | Meta describes each entry anew for each client, and the client has room for only 65,536 inodes. |
| Fetch the whole directory at the first lookup | A host that opens 300 of a million files would fetch over 100 MiB for them. |
| **One page for every two lookups that miss** | Chosen. A host's cost grows with its use until it has the whole directory, and is then zero. |
| Store the pages as chunks, indexed by name | Meta would do nothing, however little each host reads. Not built: it needs a job that writes the index, and rules for collecting it. |

A page has 56 KiB. The client keeps up to 256 MiB of them for each volume, still encoded. It finds an entry by name, or by inode when the kernel opens a file whose name it has cached.

`testing/measure/measure-volumes snapshot` starts new clients, which open random files in one directory of 10,000. Each row is one run:

| Clients | Opens by each | Meta's µs for an open, live | In a snapshot | Ratio |
|---|---|---|---|---|
| 1,000 | 2,000 | 49.3 | 3.66 | 13 |
| 250 | 10,000 | 39.5 | 0.78 | 51 |
| 250 | 2,000 | 35.8 | 4.12 | 8.7 |
| 250 | 200 | 45.8 | 26.4 | 1.7 |

So meta saves nine tenths only once each host has made about a fifth as many opens as the directory has files. A host that opens only a few files of a
very large directory costs meta more than on a live one, because its pages go unused. The last option in the table would fix that.

A client drops its pages when it joins a new leader, because a restore of the metadata may have undone the snapshot. It also loses them when the
mount's process is replaced. Files whose names the kernel still caches then cost one call each, since no lookup brings their pages back.
