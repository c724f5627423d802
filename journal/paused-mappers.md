# Pausing the processes that map a file

**Summary.** The kernel sends no request before a load, a store or a `sendfile` of a cached page. So when it had a page that was out of date, or that it was about to discard, the mount had no answer to hold back.
Seven bugs were races of that kind, and each earlier fix only narrowed its race. Now the mount stops the processes that use such a file, with `ptrace`, until the pages have gone.
A pause needs a fault or a race: loaders and checkpoints on a healthy cluster have none. Each paused process is logged, and counted in `catena_mount_paused_processes_total`.

## When the mount pauses

| Cause | Who pauses | Whom | Until | Bugs |
|---|---|---|---|---|
| A page is read in the range of a punch or a copy that has not returned, and the file is open with `O_RDWR` | The serving process (`adapter/discards.rs`) | Those whose mapping of it can store | The caller has returned, or the inode lock has changed hands | [A discarded store](bugs/kernel-discards-a-store-after-a-copy-or-a-punch.md), [a repeated copy](bugs/copy-was-made-twice.md), [a torn copy](bugs/copy-into-a-once-mapped-file-tears-chunks.md) |
| The drop before a lease's end has lasted 0.3 s | The serving process (`overdue_pages.rs`) | Those that have the file mapped or open | The drop has ended | [Large mappings](bugs/large-mapping-outlives-its-lease.md), [no threads](bugs/mapping-stays-stale-without-threads.md) |
| The serving process is frozen or dead, and the supervisor's drop is late or gives up | The supervisor (`supervisor/watchdog.rs`) | Those that map any file of the mount, or have a mapped file open | One whole drop has succeeded, which may need a successor | [A frozen mount](bugs/mapping-stays-stale-on-a-cut-off-host.md) |
| The same, and the drop has gone around a modified page | The supervisor | Those that have that file open | The page has been written back | [`sendfile`](bugs/sendfile-takes-a-modified-page-of-a-frozen-mount.md) |
| A lease is ending, and a caller without a core has held up the inflation of a size for 0.3 s | Either process (`fuse/paused/late_sizes.rs`) | Those that have the file mapped or open | The size is inflated | [A starved caller](bugs/size-lags-behind-a-starved-caller-or-a-snapshot.md) |
| A fault needs a file's last page, and the kernel's size is too large and cannot be lowered | The serving process (`adapter/page_reads.rs`) | Those that have the file open | That page has been dropped again | [Zeros from `sendfile`](bugs/sendfile-gives-zeros-beside-a-fault-and-a-punch.md) |
| Two hosts hold a write-back for each other, and each has hundreds of modified pages that the kernel does not write back | The serving process (`kernel/files/pages.rs`) | Those that have the file mapped or open | The drop has ended | [`munmap`](bugs/read-after-munmap-misses-stores.md) |
| The last drop of a handover gives up | The serving process (`serving.rs`) | Those that map any file of the mount | A second attempt at the handover has ended | [A frozen mount](bugs/mapping-stays-stale-on-a-cut-off-host.md) |

The paths are in `crates/mount/src`, and the pause itself is in `fuse/paused/`.

## How a process is held

`PTRACE_SEIZE` and `PTRACE_INTERRUPT` stop a thread when it would next run its own code. Its system call or page fault goes on, so no lock in the kernel is held across a pause, and the drop cannot wait for a paused thread.
No parent or shell is told, and the kernel lets the thread go when its tracer ends. The mount already needed `CAP_SYS_PTRACE`.

| Difficulty | What the mount does |
|---|---|
| A thread has one tracer, and pauses overlap | All pauses share one counted hold for each process |
| The process has a debugger, or no thread can be started for a tracer | It gets `SIGSTOP`. `F_SETSIG` on a pipe has the kernel send `SIGCONT` when the pipe is closed, so this too ends with the mount |
| Reading `/proc/PID/maps` waits for a lock that the process may hold while it waits for the mount | Other threads read it. After 0.1 s the process is paused until the read ends, if the mount is in its namespace |
| A process has very many descriptors or mappings | It exceeds [a budget](bugs/search-for-a-pause-had-no-bound.md), and after 0.3 s is paused in the same way |
| The process forks or starts a thread | The search is repeated until every thread has stopped or had 0.1 s for that, and a round finds nobody new, and then every 50 ms |
| A paused process is killed | The mount reaps it as its tracer, so that its parent learns of it |
| The serving process crashes during a pause for a punch or a copy | The recovery table has the pause, and the successor fails the file's next sync. A handover waits for such a pause |
| The host is overloaded | The supervisor's deadline and pauses have [a real-time priority](bugs/starved-supervisor-paused-too-late.md) |
| The serving process has no descriptor left for the search | It stops moving its deadline, and the supervisor acts |

## Options

The first three were built in a review, on Linux 7.3.

| Option | Result |
|---|---|
| Always own the pages of a file that is open for writing | Three hosts that read one `O_RDWR` mapping, which is `numpy.memmap`'s default, fell from 32,900 to 118 MiB/s |
| Leave every copy into an `O_RDWR` file to the kernel | No store was lost, but seven cases that had passed tore chunks. It does nothing for a punch |
| Fail the next sync after a fault beside a punch | Three tests that had passed got `EIO` |
| Fail a write-back after 30 s when two hosts' drops stall (3c45cc8b) | It works, but gives `EIO` with no fault. Its first two steps were kept, and a pause replaces the error |
| `SIGSTOP` for all | Not built. A shell reports the job as stopped, and a `SIGCONT` from anyone ends the pause. It is the fallback |
| The cgroup freezer | Not built. It would move processes out of their scheduler's cgroups |
| One tracing thread for all processes | Ruled out by reading. `ptrace_attach` waits for `cred_guard_mutex`, which an `execve` holds while it reads its program from this mount. That one process would hold up every pause and every release |
| Only the supervisor pauses at a lease's end | Ruled out by reading. An upgrade keeps the old supervisor, which cannot pause |
| Pause for any page of a writable file that the supervisor's drop has gone around | Ruled out by reading. That includes pages that are being read, so each crash in an outage would stop every loader that uses `numpy.memmap` |
| Trace the holders of a modified page's file, and stop them only in `sendfile` | Not built. The tracer would have to pass on every signal and follow every fork |
| Skip a starved caller's claim, or inflate the size twice | Ruled out by reading. Nothing shows that a thread without a core has left its call, and between its answer and the second inflation the size would be too small |
| A real-time priority for the supervisor's drop too | Not built. A drop of large mappings takes 32 threads for seconds, and would starve the successor |
| `mlockall` in the supervisor | Not built. Under `RLIMIT_MEMLOCK` it makes later threads fail to start |
| Make an `O_RDWR` open wait for a copy's caller | Not needed. `mmap` drops all pages, so the first store needs a page read, which meets the copy's record |

## Wrong guesses

- Earlier entries called the discarded store the kernel's fault. But ext4 and tmpfs each lost none of 143,000 stores in the same race.
- A punch or a copy was at first taken for unfinished if its caller was not seen to return within 5 ms. That would pause programs on a busy host with no race. The mount now asks for the inode lock, and pauses only if it finds that taken.
- A pause for a punch at first included every process that had the file open for writing, in case it was just mapping it. But such a process can hold a lease that the page read needs. The search now waits for its `mmap` instead.
- A page read by the caller's own thread was taken to prove that its call had returned. A review showed that it can be that thread's earlier read-ahead.
- The supervisor's search for writers was given the real-time priority too, as light work. It visits every process for as long as the fault lasts, and fourteen frozen mounts then took all of four cores.
- The test of the discarded store was thought to need a lucky schedule. The kernel discards in order, so holding up the read of the first page forces the race on a later one.

## Costs and limits

Timings are from a debug build on four busy cores, beside seven other builds and their labs.

- A search reads the descriptors and mappings of every process on the host, up to a budget for each. A test in which 200 punches race with loads took 35 s in place of about 10, so a race cost about 0.1 s.
- A handover beside two processes that kept storing to 8 MiB paused them for 2.7 to 4.3 s. Loaders with hundreds of page reads in flight can make its last drop give up too.
- A later call that has the inode lock looks like the punch or the copy, if that call's own thread is not seen to have returned. This can cause a needless pause.
- Only `SIGKILL` ends a paused process. `SIGTERM` and Ctrl-C take effect when the pause ends, which can be at the end of an outage.
- A paused thread is woken as by a signal without a handler. Most calls restart, but `epoll_wait` and a few others give `EINTR`, as after a debugger's attach.
- A system call that is under way still finishes. So a `read` into a mapping can [lose its bytes](bugs/read-into-a-mapping-loses-the-bytes.md) to a discard.
- A process cannot be paused if a security module hides it, or if it is outside the mount's PID namespace. The users of an overlay above the mount are [found by their inode numbers](bugs/mapping-through-an-overlay-stays-stale.md).
- If a mount's two processes, or two mounts, pause one process at once, the second uses `SIGSTOP`. If several do, [the last sends `SIGCONT`](bugs/mapping-through-an-overlay-stays-stale.md).
- Some process of the mount must run. See [the frozen mount](bugs/mapping-stays-stale-on-a-cut-off-host.md).
