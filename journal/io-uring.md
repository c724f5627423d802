# FUSE over io_uring

**Summary.** Each request through `/dev/fuse` wakes a thread on another core, and its reply wakes the caller again. Over io_uring the kernel has a queue for each core, so both stay where they are.
But the kernel's queues lack most of what recovery relied on: a way to ask whether a request is unanswered, to answer it from anywhere, and one order. The mount now makes up for each.
**It is off by default:** the mixed job gained nothing that we could measure, and [a crash causes more errors](#why-it-is-off).

**State.** Left out of the product, because it gained nothing in the training job. The code is in commit `3c45cc8b`, which this entry describes.

## What the kernel does when a server dies

This decided the design, so it came first: from `fs/fuse/dev_uring.c` of Linux 7.3, and a toy server that was killed every 20 ms beside six callers of `stat`.

| Finding | What the mount does |
|---|---|
| A dead thread's entry stays on offer until its ring is torn down. A request that gets it fails with `ECANCELED` (`fuse_uring_send_in_task`): **48 calls in 100 kills** | Each thread polls its own ring. io_uring then cancels all the thread's commands at the start of its exit, while requests can still be copied: **none in 1,000 kills** |
| Any process can commit a reply, but the kernel reads it from the entry's original addresses | Entries are in a shared file, mapped at a fixed address |
| Nothing says whether a reply was sent, except committing it again: 144 of 3,874 inherited replies gave `ENOENT` | A successor sends a complete reply again. It never serves that request again |
| A new entry gets no request that is already waiting (`fuse_uring_do_register`). Only a commit fetches one | The mount makes a request from that core. A retrieval would have been cheaper, but this kernel refuses one for a directory, and there may be no file |
| A signal that comes before the request is copied causes no `INTERRUPT` (`fuse_uring_prepare_send`) | A watcher looks once at the caller of each call that lasts 50 ms |
| A request counts as received once it has an entry, so its caller cannot die while the server is stopped | Nothing can. `test_io_uring.py` pins it |
| The same holds for `DESTROY`, even after an abort | Once the file system has been unmounted, the supervisor aborts the connection and sends `SIGCONT` |
| A connection cannot go back to the device | The supervisor refuses a successor that lacks io_uring |

One window is left. If a caller loses its processor between taking an entry and waking its thread, and the thread exits meanwhile, the call fails with `ECANCELED` and has no effect. We never saw that.
Linux 6.14 has the queues too, but the older source that we read does not free a cancelled entry, and we could test only 7.3. So the mount asks for 7.3.

## Options

| Option | Verdict |
|---|---|
| The supervisor owns the rings, and passes requests on | No entry would ever die, but each request would cost the wake-ups that this is meant to save. Not built |
| A fixed number of entries for each core | As many waits for a lock would stop the core. Not built |
| Zero-copy | The caller's pages are registered with the ring that dies, so a successor could not answer a read. It also needs a pool of at most 170 buffers for each queue. Not built |
| **A thread for each entry, started on demand** | Chosen. The serving code stays as it was |

## The order of requests

Settles, recalls and split calls relied on one queue. A thread now waits on an eventfd, and only then lets the kernel copy its request. So a `poll` of the rings shows exactly which requests are on their way.

The later part of an asynchronous call can arrive first, on another core, and looks like any short call. Asking `/proc` about each caller can deadlock with `execve`, and checking every queue would cost more than the request.
The kernel's request numbers show a gap for nothing. A request waits only while there is one; a read waits after it has fetched its bytes; and a stream of short requests does not wait at all.

## Copies

A reply must lie in its entry. So an uncached read is received straight into the entry, and cached bytes cost one more copy than through the device.
A large write would have lost both its early reply and its zero-copy buffer. Its entry's memory is therefore exchanged with `mremap`, and another thread serves it.

## Why it is off

It was the default at first. Chaos then saw large appends fail with `EINTR` and `EAGAIN` as their mount was killed. If a process is killed while the kernel faults in the pages of its entry, the request ends with that fault's own error
(`fuse_uring_prepare_send`), where the device gives `EIO`. No header has been copied, so a successor learns nothing. Only keeping 16 MiB resident in every entry would prevent it.

For `write` that is true but surprising. For the write-back of a mapping it would lose data: `fsync` gives `EINTR`, Python repeats it, and it succeeds. We found that by reading, and did not reproduce it.
So after a crash, each file that has pages and is open for writing now reports dropped writes, needed or not. To become the default, a successor must tell when that is needed, perhaps from a gap in the requests' numbers,
and chaos must know the two errors.

## Results

We have no figure from a quiet machine. These are from four cores of a machine with a load of 400 to 600, three runs in turn of `testing/measure/from-drives --gib 1 train --seconds 4`, in GiB/s.
The last two columns are one build, which also has the leaner servers. The gains of receiving into the entry and of `mremap` were not measured by themselves.

| | `01a14f72` | `/dev/fuse` | io_uring |
|---|---|---|---|
| The mixed job | 1.70, 2.02, 1.89 | 1.79, 1.98, 2.18 | 1.73, 2.05, 2.00 |
| Small calls alone | 2.66, 3.11, 2.32 | 2.30, 2.97, 3.09 | 3.28, 3.29, 2.67 |
| Mapped samples alone | 1.27, 1.48, 1.14 | 1.02, 1.28, 1.36 | 1.25, 1.46, 1.22 |
| Whole samples alone | 4.23, 5.38, 4.26 | 4.67, 4.55, 4.62 | 4.88, 4.25, 4.94 |
| The checkpoint | 0.30, 0.66, 0.57 | 0.64, 0.69, 0.78 | 0.72, 0.57, 0.51 |

**The aim of 1.4 times is missed.** A lone caller's `open` and `close` took 126 µs against 304 in the best pair of runs, and 1,738 against 498 in the worst. We suspect that a pinned thread suffers more from a busy core.
