# Stores across hosts

**Summary.** Hosts share the pages of a file that has not changed for 30 s, and the kernel reports no store to them. So a file's age decided whether a lock carried stores, and an old store could replace a synced write.
Now an unlock publishes the host's stores, and meta tells a returning mount whether anyone may have written meanwhile. No lease goes back before its drop has finished.
Hosts that only read a writable mapping still share it, at the old speed.

The code is `client/src/write/stores.rs`, `client/src/write/truncates.rs` and `meta/src/volume/stores.rs`.

## Carrying stores with a lock

| Option | Result |
|---|---|
| Always own the pages of a writable file | Right, but readers take turns. Used only before Linux 6.16, where `munmap` waits for nothing. |
| Notice the first store | `fuse_page_mkwrite` sends no request. |
| Drop the pages at each unlock | Not built. A loader that takes any lock would lose its whole page cache. It is the fallback if the next fails. |
| **`sync_file_range` on the mount's own descriptor** | Chosen. An owner skips it, since the next holder's read recalls it anyway. |

It covers every writable file with pages, because SQLite and many others lock one file to guard another. So an unlock costs more with each such file.
The first after a pause also reads `/proc/locks`, which took 27 to 31 ms, so as to break no `F_SETLEASE`.

We expected that to be enough for SQLite, and it was while hosts took turns. With four busy processes on two hosts, a write-back soon failed, because two hosts had changed one word.
SQLite guards neighbouring 4-byte fields with different locks. So a host that has locked a *part* of a file exclusively now keeps that file's pages only under ownership.

`testing/measure/mapped-readers` has three hosts read and check samples of 256 KiB from one file of 256 MiB, from memory. These are alternating runs of release builds, on three cores of a busy machine, in GiB/s:

| | `01a14f72` | Now |
|---|---|---|
| No locks | 9.3, 11.0, 11.5 | 10.6, 13.4, 11.0 |
| Each host locks another file every 0.25 s | 11.4, 15.1, 13.5 | 11.7, 13.6, 14.1 |
| Every 0.01 s | 10.1, 10.1, 10.2 | 8.9, 8.4, 9.5 |

## Stores that outlive their lease

Only the last option was built.

| Option | Why not |
|---|---|
| Always drop them | An outage of meta, or a `catena remount`, would lose data with no conflict. |
| Drop them if the page has changed | A later write of the page's old bytes, as in clearing a flag, cannot be seen. |
| Compare the file's times | Programs set them, and they would have to survive a crash. |
| **Meta keeps the lease until a writer takes it** | |

An expired mount keeps its cached leases until a writer wants the file. A successor inherits them, once. At the join, a lease that is still there proves that nobody has written.
It is then recalled, and the answer brings the stores ahead of any writer. If the predecessor owned the file, readers wait too, since its unlocks published nothing.
`01a14f72` gives its leases back when it hands over, so the stores of that one upgrade are only merged.

## Truncates

The kernel writes no page back during a truncate. Limits of 0.25, 15, 20 and 60 s used to break the resulting cycles, by giving the lease back with pages left.
Now no page is read during a truncate, and meta runs it ahead of everything else, recalls nothing from its host, and gives the lease back if it fails.

We had planned to refuse a truncate whenever another host has writable pages. That is needed only if both hosts really have stores, which meta sees.
The other's stores would have to land after the truncate, but before this kernel reads and zeroes the last page. Such a truncate gives `ETXTBSY`, unless it keeps the size and meets no other truncate.

## Another host's read

An owner that only readers wait for writes its pages back, and keeps them under a cached lease. That spares a [read into a mapping](bugs/read-into-a-mapping-loses-the-bytes.md).
Its later stores are then as invisible as those to an old file, until they are published.

We meant to delete the holding of write-backs for asynchronous reads too. But a second `mmap` still drops pages. Without the hold, the mount must either lose such a read's bytes,
or refuse every asynchronous read of a process whose mapping is being dropped. So a smaller hold stays, and each of its limits now fails the read.
Leases for pages by range were not built: no answer depends on them.
