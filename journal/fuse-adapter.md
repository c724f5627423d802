# The FUSE adapter

**Summary.** The mount implements the FUSE protocol itself instead of using the `fuser` crate. In our trial, `fuser`
split an unaligned 16 MiB write into two requests, which breaks atomic writes, and used 1,068 MiB with 128 threads. In
our adapter the thread that reads a request also serves it, and writes over the memory budget wait in a temporary file.
With 500 threads writing and reading up to 16 MiB each, the mount peaked at 616 MiB. The entry also covers signals, and
races that come from the kernel's cached state. Its handling of the kernel's stale file size has since been replaced by
[a design that does not depend on `/proc`](ambiguous-writes.md), and its fixed read-ahead by
[a window for each file](mapped-reads.md).

## Why it speaks the protocol itself

`fuser` 0.23 is well kept and covers every request that we need, so it was the first choice. Reading its session
loop raised three doubts, and a 10-line file system on it (Linux 6.18, `fs.fuse.max_pages_limit=4097`) confirmed two:

| | `fuser` 0.23 | Ours |
|---|---|---|
| One 16 MiB `pwrite` from a buffer 100 bytes into a page | Two requests, of 16,777,116 and 100 bytes: it derives the page limit from the write size, so 4,096 | One request; we ask for 4,097 |
| Memory after one caller writes 16 MiB 300 times | 1,068 MiB with 128 threads: each owns a receive buffer, and the kernel takes readers in turn | Six receivers, whatever the number of threads |
| More blocked calls than threads (from its source, not run) | The number is fixed, so every other call waits, the unlock that would free them included | A thread is added |

The first breaks atomic chunks. The others could be met by handing each request to a pool of our own, at the price of a
thread switch for each read and a copy of each write. The structures that we use are 150 lines, and the loop 130.

## Threads

The thread that reads a request serves it and replies. If it was the last receiver, it first wakes or starts another.
A read therefore costs the kernel's one copy from the buffer that the socket filled, and no hand-over.

## Memory

A reader of `/dev/fuse` cannot choose its request or learn its size first, so each write arrives in memory. Options
for when writes are over their budget:

- Stop reading the device. Memory is bounded, but a few dozen stalled writes freeze every other call, and even the
  report that their caller was killed.
- Go over the budget when writes stall. A three-second failover under 500 writers then takes gigabytes.
- Put the write in an unnamed temporary file until its turn. It costs two copies, only under overload. **Chosen.**

Reads need no memory until they start, so they queue. If none has finished for half a second, those that hold the budget
are interrupted and start again in a small budget of their own, so readers of a dead chain cannot starve the others.

With 500 threads, each writing 16 MiB and reading 8, 16 and 3 MiB on one mount of a six-server lab, the peak (`VmHWM`)
was still 1,236 MiB, and 1,113 MiB stayed afterwards. The budgets were right: glibc served huge buffers from its arenas
once one had been freed, and kept them there. With those mapped directly, the peak is 616 MiB and 343 MiB stays. (The
first figure is from a mount that had run other workloads, and started at 698 MiB.) A `stat` made during this flood
waited up to 1.1 s, in the kernel's single queue.

## Signals

The kernel tells the mount of every signal to a waiting caller, and does not restart a call that is answered with
`EINTR`. If the mount honoured every signal, a profiler's timer during a failover would become an error. If it honoured
none, processes could not be killed. A first idea was to honour signals after a stall of 15 s, but that delays `kill -9`
and still fails callers that only needed to wait. The mount now looks in `/proc` for a pending SIGKILL, which is what
every fatal signal becomes. It keeps looking while the call waits, because the kernel reports only the first signal.

## The kernel's stale size

After a failed asynchronous write the kernel truncates the file to the size that it last saw, discarding what other hosts
have added since. The client refuses a size change through a handle whose write failed. That is not enough: with a bad
address the write fails before any request is sent, and the truncation is the same on the wire as `ftruncate`. The mount
asks `/proc` whether the caller is inside `io_submit`. Without that check, the test's file shrank from 8,192 bytes to 5.

That check missed io_uring, whose workers make no system calls, and callers that `/proc` does not show. In the kernel's
source a real truncate and the clean-up set the same flags, and the clean-up happens with or without `FUSE_ASYNC_DIO`.
The difference comes earlier: the kernel sends `getxattr("security.capability")` before a real truncate, and not before
its clean-up. So the mount counts those requests for each thread. Our first count let the clean-up through, because
`fallocate` sends the request too, and so does `open(O_TRUNC)` after it has truncated. After `fallocate` the kernel may
also stop sending it, and that case remained open.

Processes outside the mount's PID namespace all appear as PID 0, and share one counter. One process's `open(O_TRUNC)`
could therefore consume another's count, and the mount rejected a valid truncate. The `open` sends its `getxattr` before
it takes the file's lock, so that request cannot be stuck behind the truncate, and the truncate now waits for it. We
tested this with the mount in its own namespace, and two processes truncating and six opening for 15 s. Two runs before
the fix rejected 3 and 2 truncates in about 12,000, and three runs of 10,000 after it rejected none. Our first fix still
rejected one, because it released the counter between waiting and consuming a count.

`pwritev2(RWF_APPEND)` arrives as a plain write at the stale size.

| | Verdict |
|---|---|
| Take every write at the kernel's size for an append | Wrong: ranks that write slices of one file do just that |
| Keep the kernel's size fresh | It picks the offset without asking, and another host can append a moment later |
| Read every writer's `/proc/TID/syscall` | Right, but every write pays, and a thread's call shows only once it sleeps |
| **Read it only where it matters** | Chosen. An owner needs no answer for a write at the true end, or below the furthest offset that it has itself written or grown the file to |

So writing a new file, in any order after sizing it, costs nothing more. Writes to shared files and a first pass over an old file pay for the look:
4 KiB overwrites took 48 to 83 µs with it and 41 to 68 without (six pairs on a quiet VM; it was the slower in four).

For `io_submit` and io_uring, see [unmarked appends](unmarked-appends.md).

Write-back of mapped pages is cut to the true size for the same reason, or it would undo another host's truncation.

## A race to create

The kernel checks no permission on a file that it believes it has just created. If another host creates the name between the
kernel's lookup and its create, simply opening that file would let anyone write to it. The mount creates exclusively, opens
an existing file itself only if the mode plainly allows the caller, and otherwise answers `ESTALE`, so that the kernel
starts again and checks.

## Read-ahead for mappings

A larger kernel read-ahead looked like a free gain for `mmap`. Two runs each of `catena bench read --access mmap --reopen
--readers 4`, on a heavily loaded machine, with the mount's `read_ahead_kb` set by hand:

| KiB | 1-8 MiB samples, GiB/s | 4 KiB samples a second |
|---|---|---|
| 128 (the default) | 1.20, 1.03 | 3,414, 3,388 |
| 1,024 | 1.39, 1.34 | 1,591, 1,315 |
| 4,096 | 0.99, 0.90 | 586, 602 |

A fifth more for large samples would cost small ones over half, so the default stays.

## Directories that move

Six processes on two mounts that did nothing but make, move and remove the same twelve directories saw `ESTALE` in about
one call of 500 that changed or found something. `strace` showed that the mount never sent it: the kernel gives up when it
cannot at once lock a directory that it finds under a new name. We took that for a limit of FUSE, until chaos met it
again and [a moved directory became a new node](moved-directories.md). This workload was not repeated afterwards.
