# Readers that hold up no writer

**Summary.** Every write that extended a file waited for every host that had the file open, because each had to [raise its kernel's size](followed-sizes.md). One `tail -f` slowed a log 60 times,
and a dead watcher stopped it for 11 s. Now a host whose file keeps growing *inflates* that size to 2^62 and stops following. Every read then reaches the mount, which asks meta.
The few calls that use the kernel's size follow the file again first. Meta also gives such readers only leases that no append recalls. No message was added, so the mount's part works beside the previous release.

The code is `client/src/inflation.rs`, `mount/src/adapter/sizes/inflation.rs`, `meta/src/volume/growth.rs` and `client/src/read/growing.rs`.

## Options

None of the rejected options was built.

| Question | Options | Choice |
|---|---|---|
| How does a writer avoid the wait? | Tell tailers lazily; a short lease on the size; too large a size | Too large a size. Lazy notices give a false end of file, and so does a lease of 0.3 s on a starved host. |
| How much too large? | Some headroom, renewed; 2^62 | 2^62. A dead reader would stop the writer at the end of the headroom, and one slice of a checkpoint jumps by terabytes. A write at 2^62 is also plainly an append. |
| When? | At every `open`; once the file grows | Once it grows. Otherwise each `lseek` and last page of a data set would cost a settle. A reader inflates at its first notice, or at `open` if meta says that the file is growing. |
| A host that appends and also reads takes its position from the size | Stay exact; refuse the append once; let the position be | Stay exact, under a lock or with `O_APPEND`. No reply can correct the position, and letting it be [failed](#what-failed). Refusing failed the chaos test. |
| What does `lseek` to the end cost? | Keep a lease until the kernel has zeroed the last page, as other lowerings do; keep none | None, if the file has never had pages here. That lease would recall every writer. A first page read waits for the zeroing instead. |
| Which lease does a tailer get between two lines of a slow log? | Cached, as before; shared | Shared, while another host appends or the file has kept growing under readers. A dead host's cached lease stopped the writer for 10 s. |
| How does a read at the end know that no overwrite has overtaken an append? | Ask again, as before; a lease that an overwrite recalls; a promise that ends by itself | A promise of 100 ms, the *steady end*. A recall would make writers wait for readers again. The first overwrite waits the promise out, and readers then ask twice for 10 s. |

## Measurements

`testing/measure/shared-files logs slices --hosts 32 --seconds 1.5 --slices-mib 256 --against OLD`: three alternating runs of release builds, with medians and ranges. All 32 mounts, three servers and etcd shared
three cores of a busy machine, with the drives in memory, so only large differences mean anything. The builds differ in more than inflation, as the lone writers show. Appends beside other writers still waited for the drives.

| Case | Unit | Inflating | `01a14f72` | Times better |
|---|---|--:|--:|--:|
| One appender alone | records/s | 19,758 (19,548-22,448) | 12,931 (11,749-13,092) | 1.53 |
| One appender beside a tailer | records/s | 3,982 (3,718-4,465) | 180 (159-221) | 22.11 |
| One appender beside 31 idle readers | records/s | 22,911 (22,564-23,118) | 40 (33-47) | 567.72 |
| One writer alone | records/s | 21,758 (20,360-22,459) | 13,393 (10,218-13,512) | 1.62 |
| One writer beside a tailer | records/s | 1,545 (1,157-1,686) | 131 (90-133) | 11.77 |
| One writer beside 31 idle readers | records/s | 24,943 (21,413-25,081) | 47 (39-50) | 533.25 |
| 32 appenders that also tail ([since withdrawn](#what-failed)) | records/s | 1,503 (1,440-1,608) | 275 (197-352) | 5.46 |
| A checkpoint from 32 hosts: a file each | MiB/s | 191 (178-207) | 138 (133-206) | 1.38 |
| A checkpoint from 32 hosts: one file, O_RDWR, with its size set first | MiB/s | 276 (244-279) | 246 (246-289) | 1.12 |
| A checkpoint from 32 hosts: one file, O_RDWR | MiB/s | 273 (264-343) | 198 (195-323) | 1.38 |
| A checkpoint from 32 hosts: one file, O_WRONLY | MiB/s | 325 (246-327) | 297 (229-309) | 1.10 |

Idle readers now cost nothing. A tailer still makes the file shared, so that each append is a call to meta and each plain write goes to the drives. In one run with a frozen tailer, reader or idle writer, the longest append took 52, 156 and 128 ms.

## What else uses the kernel's size

The kernel's source shows three uses that the design review had not listed.

- `fcntl` counts a lock with `SEEK_END` from it. The mount moves such a range to the true end.
- `RLIMIT_FSIZE` is checked against an append's offset, and would kill the appender. A descriptor whose opener has such a limit keeps the size exact.
- `FIONREAD` and `statx` with `AT_STATX_DONT_SYNC` report it, and send no request.

## What failed

- **Inflating on a host that appends**, after three notices or once announcements crossed. That gave the gain for 32 appenders that also tail. But the size stayed inflated when the others had finished,
  and [the only writer's position was past 2^62](bugs/only-writer-got-the-inflated-position.md). Such hosts [follow the file again](#hosts-that-append-and-read).
- **Lowering the size at the next `stat` of a closed file.** A loop of `open` and `close` then inflated and lowered it each time, and 16 such loops kept a mount from handing over for 40 s. A closed log's size now stays inflated.
- **Inflating between two reads of a busy mapping.** Each fault then needed a lowering, which made an old race common: a size that had been promised to a writer outlived a truncate, and the fault gave `SIGBUS`.
  The size under the kept lease now replaces such promises, and a file whose pages were read in the last second is not inflated.

## Hosts that append and read

Such a host stays a follower. It fetched each new size as `stat` does, which waits until the backlog is on the drives and in etcd. Two changes take that wait out of other hosts' appends:

1. `OrderedSize` gives the end of the backlog at once, if `stat` would give the same later. `AnnounceAppend` has no attributes in its answer, and so waits for no commit.
2. If every writable descriptor appends, a raise neither tries for the inode lock nor asks the kernel for its size. Those steps only spare plain writes an inspection.

Putting the size in the notice would save one message of three. But the follower's own append can be ordered after the notice was made, and would then be left out.

Records each second from test builds, in three alternating runs. Other tests were running, and one host on a busy core delays a whole round, so the spread is wide.

| Hosts, cores | Before | With 1 | With both |
|---|--:|--:|--:|
| 8 with `O_RDWR`, on 32 | 135, 2,281, 153 | 4,603, 319, 294 | 5,027, 5,874, 658 |
| 2 that also tail, on 3 | 77-82 | | 197-348 |
| 8 that also tail, on 3 | 107-141 | | 157-222 |

On three cores, the second change by itself gained nothing: 102-132 against 138-185 for two hosts, and 115-171 against 105-148 for eight. Eight appenders that do not read reached 1,488-2,690 there.

## What still waits

- A host that has any page of the file, through a mapping or `sendfile`, has a cached lease, which the next write recalls. Keeping the earlier pages under a shared lease was not built.
- A host that freezes in the millisecond of an `lseek` to the end, that has a lock and a writable descriptor, or that [appends](bugs/appender-that-reads-holds-up-a-log.md), is a follower.

## Checks

`kernel/size_model.rs` has the inflation, the pins and the supervisor, with three planted bugs. The file simulator's `tails` workload gives each host a remembered size, and finds three more.
The races gained `lseek`. We also stopped them from repeating a load that gave `SIGBUS`, which was wrong: a `read` can show a write that has not returned, and so has raised no size yet.
`testing/regressions/test_growing_files.py` freezes readers, and makes each kind of read.
