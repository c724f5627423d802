# One outcome for a split write

**Summary.** [Joining split calls](split-calls.md) worked when the mount found the call. When it did not, or when a part failed, each other part was served as a call of its own, at the kernel's offset.
Five bugs came from that, and four destroyed another host's synced bytes. One function now decides each request that may be a part, and the mount remembers every write whose end it has not seen.
A seeded test of appends beside kills, crashes and remounts failed in its first round before, and passes.

## The problem

An append's first part begins at the kernel's remembered size, and can be recognised by that. Its later parts look like plain writes. The mount had four ways to lose track of them:

| Way | Bug |
|---|---|
| The call was not found, or its submission was wrongly taken for finished | [Later parts overwrote records](bugs/later-parts-of-an-append-overwrote-records.md) |
| One of three paths of failure did not tell the later parts | [A refused append truncated the log](bugs/refused-ring-append-truncated-the-log.md) |
| The process that knew of them died | [After a crash, they were served alone](bugs/crash-let-later-parts-overwrite-records.md), or [failed although they were stored](bugs/stored-append-returned-a-short-count.md) |
| A look at `/proc` failed | [A later part became a new call](bugs/unreadable-proc-file-changed-a-calls-identity.md) |

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Refuse every request with `O_APPEND` that is not at the kernel's size, unless `RWF_NOAPPEND` is seen | It does nothing for `RWF_APPEND`. And an `io_submit` with `RWF_NOAPPEND` inside the file has returned before the mount can look, so each would fail. It is kept for offsets where a later part can lie. |
| Refuse every full request whose call is not found | Exact records of 1 MiB through a reused ring entry would fail on older kernels. |
| Fail every later write through a handle once a part has failed | Refusals with `EINTR` are routine, and a killed worker often shares its parent's descriptor. |
| Turn off `FUSE_ASYNC_DIO`, so that every caller waits | Each thread would have one request in flight, and a ring's worker would still hide its call. |
| **Remember the last part of each write whose end was not seen** | A separate write that begins exactly there can be refused. |

The kernel sends a write's parts under the inode lock, so no other write comes between them, and one record for each handle is enough. `split/plan.rs` has the table of cases.

## Wrong guesses

- **That a submission is finished unless its thread is seen to wait for a page.** The list of such waits was never complete. An append now needs the opposite evidence: its thread sleeps in `fuse_direct_IO`.
- **That a `wchan` of "0" for a sleeping thread means that the kernel hides it.** Since Linux 6.12 a thread can stay on its run queue for a while after it has gone to sleep, which is the likely cause. That was not traced.
- **That a thread in `request_wait_answer` waits for its write.** With `MADV_RANDOM` it waits there for each page. `/proc/TID/stack` tells which.
- **That a killed caller's record is whole.** [The kernel sends the pages that it has](bugs/killed-writer-left-part-of-a-write.md).
- **That a successor finds every request that its predecessor failed to answer.** If the kill interrupts the copy, the kernel fails the request itself. A mark in the slot shows that.

## Cost

Each write reads its caller's `status` in `/proc`, from a file that stays open. One such `pread` took 10 µs of processor time, as the mean of 50,000 from Python on a busy virtual machine.
The effect on a whole write was not measured.
