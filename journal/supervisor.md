# The supervisor, and requests in flight

**Summary.** When a mount's process died or was upgraded, the kernel closed the FUSE connection, and every job on the host failed.
A mount is now a small supervisor, which keeps `/dev/fuse`, and a serving process that can be replaced. The hard part is the requests that a dead process had
received, which the kernel before Linux 6.9 cannot send again. We let the kernel record each request in shared memory as it hands it out, and ask it afterwards which are unanswered.
Under the main job with PyTorch loaders, mappings and checkpoints, 35 upgrades gave no error and lost no write, and the main job's longest call took 0.25 to 0.66 s.

[Taking over a session](takeovers.md) covers the client's state. [Semantics](../docs/semantics.md#the-mounts-process-is-replaced) has the promises.

## Requests that a dead process had received

While any process holds `/dev/fuse`, such a request waits for its reply for ever, and its caller cannot be killed. We built only the last of these options, because the others cannot be right on the kernels that clusters run.

| Option | Why not |
|---|---|
| `FUSE_NOTIFY_RESEND` | It needs Linux 6.9, and most clusters run 5.15 or 6.8. It would also send a `WRITE` or `RENAME` that may have taken effect, so those would still have to fail. |
| Close a cloned device, which aborts its requests | Every read in flight would fail, and every page fault in flight would give `SIGBUS`. |
| The supervisor relays all requests | It adds a copy and two wake-ups to each, and the supervisor would need upgrades itself. |
| Record each request after `read` returns | A process that is killed between the two leaves a caller that hangs for ever. |
| **`readv`, with 512 bytes of shared memory first** | The kernel makes the record before the process runs again. Receiving costs one more vector element and a copy of at most 512 bytes. |

A slot does not say whether its request was answered. Our first plan was to serve it again, and undo the lookup or the open if the kernel refused the second reply.
That is wrong for a page read, whose bytes the mount also keeps for merging. Instead the successor answers the request's `INTERRUPT` with `EAGAIN`. The kernel gives `ENOENT` if the request is gone.
Otherwise it sends the `INTERRUPT` again if the caller has had a signal, which the successor needs anyway. So slots are never cleared, and a reply costs nothing extra.

We first failed an `fsync` in flight, for fear of losing an error that is reported only once. Chaos showed that the next `close` then succeeded, which [breaks another promise](bugs-found.md), so it is now repeated.

## Learning that the process is dead

`waitpid`, a pidfd and the end of a pipe all wait for the last thread. A thread can be inside `FUSE_NOTIFY_INVAL_INODE`, waiting uninterruptibly for a page whose read only the successor can answer.
The supervisor therefore reads the main thread's `stat` in `/proc` every 50 ms, and goes on once every thread is exiting or blocked in the kernel. That also avoids waiting while the kernel frees the dead process's cache.

## The planned handover

A call can wait for another request: a write may have to drop a page that is being read or written back. So stopping the receivers and waiting for all calls can deadlock.
Telling the requests that others depend on from the rest would need room to park a 16 MiB write. The serving process instead stops receiving for 250 ms at most, and if calls remain, serves for 300 ms and tries again, with a limit that grows to 600 ms.
It first waits for the calls that remained, and [extends the limit if they were slow](bugs/slow-calls-starved-an-upgrade.md).
Reads and waits for locks are not waited for: they are interrupted and stay in their slots, as after a crash. A wait for a lock notices its interrupt only once a second, so those are suspended first, while other calls go on.

The supervisor is not upgraded. Executing the new binary in its place would put the one copy of `/dev/fuse` at the mercy of a release that may not start. Its messages are JSON, and a test pins their text.
It keeps the binary open and the configuration file's text, so that a crash is never an unplanned upgrade.

`DIR/pid/mount-N` names the serving process, not the supervisor as first planned. Scripts use that file to freeze a mount and to read its memory and processor time, and would silently have measured the wrong process.

## Measurements

    testing/measure/mount-upgrades upgraded --seconds 15 --gibps 4

The lab has three mounts and six servers on one 32-core machine with Linux 7.3, and the data comes mostly from memory. Each figure is the longest single call, in seconds.

| Machine and rate | Upgrades | Main job | Checkpoint `write` | `fsync` | Store to a mapping | PyTorch sample |
|---|--:|--:|--:|--:|--:|--:|
| Idle, 4 GiB/s | 5 | 0.33 | 0.23 | 0.35 | 0.24 | **1.25** |
| | 7 | 0.25 | 0.35 | 0.22 | 0.10 | **1.25** |
| | 7 | 0.36 | 0.14 | 0.16 | 0.23 | 0.98 |
| Shared (load average 62 and 87), 2 GiB/s, with the `msync` moved (see below) | 8 | 0.52 | 0.23 | 0.31 | 0.14 | 0.37 |
| | 8 | 0.66 | 0.16 | 0.38 | 0.33 | 0.26 |

The trial missed the limit of one second. We suspected the successor's dropping of inherited pages. Timestamps showed that the slow page faults came seconds after the last upgrade, when the script
ended with an `msync` of thousands of scattered pages. Write-back and read-ahead share one queue in the kernel, of which 256 requests run at a time, and the mount merges one file's pages one after another. The release before the supervisor shows the same stall without any upgrade (0.31 s in a shorter run).
For two runs the script stopped the loaders before that `msync`. That made the trial easier, so the change was taken back, and the miss stands. An upgrade writes dirty pages back too, so a mapping with far more of them than this one's 16 MiB can delay page faults for longer.

Three other runs on the shared machine also missed, with longest calls of 1.1, 1.5 and 2.6 s. In the last, a checkpoint's `fsync` was waiting for the one disk, and a `write` waited 1.6 s, because a mount buffers little
while it prepares a handover. A run without upgrades under similar load had a call of 5 s.

With every storage server frozen and a write pending, `catena remount` was refused after 30 s, and the old process then finished the write (`mount-upgrades stuck`).

The main job's peak (`catena bench train --seconds 4 --data 1G`, idle machine, alternately) varies too much in such short runs to show a difference of under a tenth. Its processor time is unchanged.

| | GiB/s | CPU-s for each GiB | 4 KiB reads a second |
|---|---|---|---|
| Before | 10.6, 10.6, 10.8 | 1.29, 1.24, 1.30 | 40,200, 41,100, 43,900 |
| With the supervisor and the recovery table | 9.6, 10.0, 12.2 | 1.30, 1.27, 1.27 | 37,400, 45,700, 44,400 |
