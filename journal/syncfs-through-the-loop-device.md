# `syncfs` through the loop device

**Summary.** Before Linux 6.18 the kernel sends a FUSE mount no `SYNCFS`, so the mount buffered no writes there, and `syncfs`
did not save stores to mappings. But `syncfs` and `sync` both wait for the block device of a `fuseblk` mount. The mount now keeps one
page of its loop device dirty, receives that page's write-back on a second FUSE connection, and answers only once everything is saved.
Errors go through the superblock, which reports them to every open file, even after all the mount's processes have died.
Writes are buffered by default on Linux 6.1 and 6.12. Nothing changes from 6.18 on.

## What can hold the call

`sync_filesystem` in `fs/sync.c` waits for the file system's pages, for its `sync_fs`, and for its block device.

| Option | Verdict |
|---|---|
| Buffer nothing | What we had. Small writes are tens of times slower, and stores are still not saved |
| Keep a page of the mount dirty | Before 6.16 its write-back ends as soon as the kernel has copied it |
| Keep an inode dirty | FUSE sets `S_NOCMTIME` without its write-back cache, under which the kernel trusts its own sizes |
| **Keep a page of the loop device dirty** | Chosen. In a model without Catena, 200 of 200 calls returned with a write unsaved, and with the page 0 of 1,000 on 6.12 and 0 of 200 on 6.1 |

An earlier note said that `SB_I_NO_DATA_INTEGRITY` kept the call from waiting for pages. That is so on Linux 7.3, but 6.1 and 6.12 have no such flag.

## When the page is dirty

| Option | Verdict |
|---|---|
| Before a buffered write is answered, and while a writable mapping exists | The model's way. It needs a hook in every path that changes a file, and a store sends no request. Not built |
| **Always: dirty it again before each save** | Chosen. The write path is untouched, and a save is exactly what `SYNCFS` does |

The price is that the kernel's own flusher also writes the page, about every 35 s, and the mount cannot tell that from a `syncfs`.
So all buffered writes are saved that often, as on a local disk, and so are the stores to mappings. At first that [dropped their pages](bugs/flusher-drops-the-pages-of-a-read.md).
Each `syncfs` also causes two saves, because the kernel writes the device twice.

Dirtying must be done exactly once in each write-back, even across a crash. `write_cache_pages` waits for a page that is both dirty and in write-back
*with the page locked*, so a second `pwrite` would wait for a caller that waits for us.

| Option | Verdict |
|---|---|
| A flag in shared memory | A crash between the `pwrite` and the flag leaves it unknown. Not built |
| A new page each time | A clean page can be evicted. If `blkid` then reads it, the read queues behind the held write, with the page locked. Not built |
| **One page that holds a count** | Chosen. It needs dirtying exactly when its count equals that of the last `WRITE` |

## Who answers

The serving process reads the second connection, since it does the saving. It reads into shared memory, so its successor finds a write-back that it left unanswered:
`FUSE_NOTIFY_RESEND` needs Linux 6.9, and closing a cloned device would fail the request. The supervisor keeps the connection open, and answers
by itself only when there is nothing to save: before the first process serves, under a serving process of 0.3.0, and once the mount has ended.
Without the last, `umount` would wait for a frozen process.

## Errors

A failed write of the block is not enough. It sets one bit, which the first caller clears: in the model, 115 of 200 concurrent calls still succeeded.
So the mount has the write-back of a hidden file fail. That sets the superblock's `s_wb_err`, which `syncfs` reports once through each open file.
Each later save fails again until an `fsync` has reported the loss, as with `SYNCFS`.

The design that we began with missed the death of the whole mount. Its callers are released by the abort, only one gets the block's error, and no process is left to do more.
Without buffering, that case had lost nothing. So the mount keeps a *tripwire*: a write-back that it never answers, and that the kernel fails when the connection ends.
The mount's connection must then end before the block's, which [queued descriptors](../crates/mount/src/fuse/late_close.rs) ensure.

From Linux 6.16 a write-back keeps its page, so `munmap` and `sync` would wait for the tripwire. **On 6.16 and 6.17 the mount therefore buffers no writes.**
It still has the block there, which saves stores. We had no such kernel to run.

Three limits remain.

- Two threads that wait in `syncfs` on one open file share one report, as they do on ext4. The kernel wakes them together and has no later point at which one could be held.
- After the mount's death, a second `syncfs` through the same open file succeeds. The first has failed.
- If the mount point is covered or detached, the hidden file cannot be reached: a private mount needs `s_umount`, which the waiting `syncfs` holds. The error then goes through the block, to one caller at a time.

## Hangs

A host-wide `sync` now waits for a mount on these kernels too, so nothing of a dead mount may stay open.

- The last user of the loop device writes the page, and waits. An exiting process would wait for its own connection, so it releases the device in a later round than the connection.
- A killed thread that waits for a page keeps both connections open. The guard ends that, but it relied on `fdinfo`, which names connections only since 6.16. It now goes by the file of request slots on older kernels.
- The hidden files are mapped by a child process. An exit writes mappings back before it closes `/dev/fuse`.

When a mount is killed, the kernel logs `lost async page write` for its loop device. An orderly stop leaves the page clean.

## Settings and upgrades

`buffer-without-syncfs` keeps its meaning, and now matters only where the mount would not buffer: without a loop device, on 6.16 and 6.17, or under a supervisor of 0.3.0.
That supervisor has mounted with the type `fuse`, so such a host gains only when it is mounted again. After a rollback the new supervisor tells 0.3.0 that the mount has lost `SYNCFS`, so it buffers nothing.

The hidden flag `--sync-block` makes a new kernel use the block: the mount answers the first `SYNCFS` with `ENOSYS`. CI tests everything but the tripwire that way.

## Measurements

`testing/measure/small-writes` writes new random data with one thread, closes the file, and checks it on another mount. Each table has three runs in turn, of a development build,
on a lab of three servers that shares two cores with the writer. "Before" is the same build with `--syncfs=false`, which is what 0.3.0 does on these kernels.

| Emulated, so only ratios mean anything | 6.1 before | 6.1 after | 6.12 before | 6.12 after |
|---|---|---|---|---|
| Writes of 4 KiB, a second | 8, 9, 8 | 164, 110, 144 | 6, 7, 6 | 114, 106, 89 |
| A checkpoint of 16 MiB in writes of 1 MiB, MiB/s | 4.5, 3.9, 4.1 | 3.3, 5.8, 7.5 | 3.2, 2.3, 1.9 | 2.3, 3.2, 4.5 |
| A write and a `syncfs`, ms | 115, 118, 108 | 187, 194, 128 | 118, 224, 225 | 264, 223, 269 |

Small writes are about 17 times as fast. The checkpoint's median is 1.4 times as high, but the runs overlap, and the first was slower. The emulated processor limits it.

| Linux 7.3, not emulated | `SYNCFS` | The sync block |
|---|---|---|
| Writes of 4 KiB, a second | 5,101, 6,641, 7,941 | 3,493, 8,428, 8,529 |
| A checkpoint of 128 MiB, MiB/s | 283, 281, 373 | 344, 350, 375 |
| A write and a `syncfs`, ms | 4.5, 4.7, 5.2 | 5.6, 5.2, 4.7 |

The two do not differ by more than their noise. The cost of the flusher's saves to a large writable mapping was not measured.

## What is not traced

Two tests have failed on emulated kernels. Both have passed every run on Linux 7.3.

- On 6.1, four writers called `syncfs` while the mount crashed and was remounted, and in two runs of three fewer than eight calls succeeded in 60 s. In the one log that was kept, the successor was serving, but
  the supervisor [inflated the sizes](inflating-from-the-supervisor.md) of up to 122 open files again and again for 95 s, as if it were not. The run that passed was of a build without that mechanism.
  So we suspect that on a slow host the successor never catches up with the inflations. That is not proven.
- On 6.12, the test that aborts the block's connection by hand failed. Its run was stopped before it had said why, so we cannot rule out that the mount went on buffering. A second run, meant to show why, passed.

## What went wrong on the way

- The first version let callers in while the tripwire was being set. On emulated 6.12 an early `umount` gave `EBUSY`, and a file opened then would never have been buffered. Callers now wait.
- That wait at first held up the mount's own calls too, and so every start took its limit of 20 s.
