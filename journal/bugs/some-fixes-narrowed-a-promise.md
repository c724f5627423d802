# Some fixes narrowed a promise

**Status:** open. **Kind:** wrong answer. **Area:** other.

**How it showed.** The documents of 0.4.0 had exceptions that those of 0.2.0 lacked. Those below had neither an open bug nor a place among the kernel's limits, so the known issues left them out.

**Found by.** A comparison of the two releases' documents, promise by promise.

**Cause.** Most are the price of a fix for something worse, whose entry counts as fixed. The others are limits that the older documents had not stated.

| Exception | Why it is there |
|---|---|
| Lost appends can read as zeros after `--accept-zeros`, or if nothing noticed the loss | [One bit says whether a file has had a gap](lost-appends-read-as-zeros.md) |
| A synchronous write does not report that its file lacks other bytes | It vouches only for its own host's writes, unlike [`close`](close-vouches-for-destroyed-chunks.md) |
| A schedule leaves out a silent host's files | It would otherwise [drop that host's writes](schedule-took-a-cut-off-hosts-synced-files.md), or [stop for an hour](dead-host-stops-a-schedule.md) |
| A directory's owner sees the names of incomplete files | [The list](../incomplete-snapshots.md) has whole paths, and no modes |
| The mount pauses processes, and misses those that a PID namespace or a security module hides | [The kernel asks nothing before a load or a store](../paused-mappers.md) |
| The mount writes to a reader's buffer | [The read would mix two versions, or end early](mount-writes-to-a-readers-memory.md) |
| An asynchronous read gives `EAGAIN`, or a split call `EIO` | The error replaces [a wrong length](../cut-reads.md) or [a torn chunk](../late-parts.md) |
| `copy_file_range`, `sendfile` or `FALLOC_FL_ZERO_RANGE` gives `EINTR` or `EIO` | The error replaces [part of a write](copy-had-part-of-a-write.md), or [zeros past the end](sendfile-gives-zeros-beside-a-fault-and-a-punch.md) |
| A `write` beside a `read` into a mapping fails the next sync | [The read's bytes may have been dropped](write-dropped-the-page-that-a-read-was-filling.md) |
| A read is short if its bytes are lost during the call | [The kernel returns the count of a call's earlier parts](split-read-hides-a-later-error.md) |
| A long write that stalls ends early | It would otherwise [hold appends back without limit](stalled-long-write-holds-appends-back.md) |
| A nearly full cluster hedges no write | [Second copies took preallocated room](hedges-took-promised-room.md) |
| A write that fits is refused after a minute | [Earlier writes may never give their room back](refusal-waited-for-withheld-room.md) |
| A read-only client delays an append for 32 s | [Two of its sessions look like two honest hosts](guests-second-session-doubles-a-writers-wait.md) |
| A read-only host cannot execute an overwritten program's file | [It cannot stop the writer](../running-programs.md#hosts-with-read-only-credentials) |
| A lock gives `ENOLCK` while the mount lacks descriptors | [It might lock the wrong bytes](lock-from-the-end-without-descriptors.md) |
| A long append can exceed the mount's memory | It is [collected first](failed-long-append-leaves-its-first-bytes.md), so that it is whole or absent |
| `catena remount` refuses | A handover [waits for a pause](../paused-mappers.md), and the code for [older mounts](../oldest-release.md) is gone |
| A container can answer `catena remount` before Linux 6.16 | [`/proc` does not name a descriptor's connection there](container-posed-as-a-supervisor.md) |
| A directory above a graft cannot be renamed | [The graft would move with it](graft-moves-with-its-parent.md) |

**Fix.** None beyond the attempts that those entries describe.

**Test.** None is marked as expected to fail. The linked entries name the tests of the fixes.
