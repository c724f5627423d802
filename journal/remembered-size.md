# The size that the kernel remembers

**Summary.** On Linux 7.3, `stat` returned an old file size 17 times in 5.1 million calls of fault testing, and it never
did on 6.18. After one wrong diagnosis, a toy FUSE daemon showed the cause: during a truncate, that kernel returns the
smaller of our answer and the size that it has cached. The mount now raises the kernel's cached size before it answers,
with a `NOTIFY_STORE` message that is built to fail after the size is taken. The regression test went from 15 failures
in 15 runs to none, and 2.3 million further calls gave no stale size. The last section fixes a related bug, in which the
kernel's cached mode hid another host's `chmod`.

**Problem.** On VMs with Linux 7.3, `catena-test chaos` caught `stat` giving an old size: 17 times in 5.1 M calls, and never on 6.18.
Nearly all fell within a truncate on the same mount.

## A wrong diagnosis

We concluded that the kernel drops our answer during a truncate, and held the answer back until the truncate had been answered
(`563e34e`). Two violations in 4.0 M calls remained, and we blamed extending writes.

Both were guesses. In the source of 7.3-rc7, `stat` always returns the daemon's answer, so that kernel cannot be the one that we met.
We then asked the kernel itself, with a toy FUSE daemon that answers requests in any order. The kernel remembers a size of 100:

| Beside the `stat`, on the same mount | We answer | 6.18 gives | That 7.3 gives |
|---|---|---|---|
| A read, a write, an extending write, `chmod`, a lookup, another `stat` | 200 | 200 | 200 |
| A truncate that ends before we answer | 200 | 200 | 200 |
| A truncate or a growing `fallocate` that is still under way | 200 | 200 | **100** |
| A truncate that is still under way | 50 | 50 | 50 |
| A truncate that **began after the `stat` had asked** | 200 | | **100** |

So nothing is dropped, and writes are innocent. While a size change is under way it returns the smaller of the two sizes. The last row
explains what was left: the truncate can begin after our answer has gone, and before the caller wakes.

## Options

The only defence is that the kernel's own size be large enough already.

| Option | Outcome |
|---|---|
| Order the answers | Cannot cover a truncate that we have not heard of yet |
| Have the mount `stat` the file itself first | Not built. A daemon that is killed while it waits for itself can never exit |
| `NOTIFY_STORE` of no bytes at the new end | Tried. The kernel ignores it |
| `NOTIFY_STORE` of the last byte | Not built. It raises the size, but can overwrite a byte of a mapped page |
| **The same, with the byte at an unreadable address** | Chosen. The kernel takes the size, then fails to copy the byte |

Raising the size makes the kernel ignore the rest of that answer, so it must be rare. The mount keeps a lower bound on the kernel's size
for each file, and raises it only when another host has made the file larger than that. A host that is alone does so only once after a `fallocate` or a copy that grew the file.

It is done on every kernel, so that every test covers it. It also showed a second fault: telling the kernel to drop a file's pages makes it
ignore any size that is on its way, which `lseek` to the end and `sendfile` rely on. Now only files that have pages are told.

| On that 7.3 | Holding back | Raising |
|---|---|---|
| `a_stat_overtaken_by_this_hosts_fallocate_does_not_give_the_size_last_seen`, 15 runs on three VMs | 15 failed | 0 failed |
| `catena-test chaos --workloads resize,append`, rounds of two minutes | 2 stale sizes in 6 rounds | 0 in 36 rounds (2.3 M calls) |

In both stale sizes a truncate began during the `stat`, as the last row above predicts. One of the 36 rounds failed for another reason: the
chaos runner waited for a mount to start while it had both managers paused itself.

Our first form of that test raced a loop of `fallocate` calls that did not grow the file. It passed on the old code too, and was replaced.

**What is still assumed.** An answer that makes the kernel's size smaller must take effect before we raise it. After a truncate, `chmod` or `link`
the mount sees in `/proc` that the caller has moved on. It cannot for a caller in another process namespace, nor for `open` with `O_TRUNC`. There a stale size needs that caller to
stall inside the kernel for the whole of another host's write, and a third thread to truncate at the instant of the `stat`.

## The mode too

The same source shows that permissions are checked against the kernel's copy, and that any write makes it ignore the answers in flight.
With four processes rewriting a byte, a user opened a file that another host had just made private 300 times in 300.

| Option | Verdict |
|---|---|
| Check permissions ourselves, in place of the kernel | It would also save a request for each directory of a path. But groups and capabilities come only from `/proc`, which is wrong under overlay file systems and io_uring |
| Check again in `open` | Cannot undo a wrong refusal |
| Hold writes back until an answer has been taken | We are never told that one was |
| **Show the file as a new node**, as for [a moved directory](moved-directories.md) | Chosen: 0 in 300. But a second node has a second set of pages |

So at first a mapped file kept its node, and its new mode did not bind while it was being written. The kernel asks us about the name on every
walk, and says for whom, so each user can be shown a node of its own. The mapped node goes to root, to an owner whose own bits did not change, and to everyone
if no write has been answered for a second. Only the rest get the new one. Should writes begin between the walk and the `open`, that answers `ESTALE` and the kernel
walks again. `access` has no such second chance, so one call of it can still meet the old mode at the very start of a burst of writes.
