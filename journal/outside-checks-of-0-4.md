# The outside check of release 0.4.0

**State.** These runs used a build that led to commit `900dbf0b`. `catena run`, `catena confirm-off`, the extensions of leases, settled files and the rename of a log that has lost appends are only in that commit.

**Summary.** [The outside check](../testing/promises.md#the-outside-check) ran twice on `e3da04c3`, for 480 s each, on an otherwise idle machine of 32 cores.
It found one new bug, a free lock that was refused. No `read` gave stale bytes, and no write was lost after `fsync` or `close`. No stall passed its limit.
It still judges by the promises of 0.2.0, so it counts this release's documented errors as breaches, and calls both runs vacuous.

| Seed | Callers | Calls | Faults | Promises that held | Broken | Not exercised |
|--:|---|--:|--:|--:|--:|--:|
| 71043 | Under `catena run` | 709,242 | 220 | 175 | 35 | 27 |
| 88211 | Plain | 727,292 | 196 | 176 | 35 | 26 |

## The breaches

Causes are read from the records of calls. None was reproduced.

| Breach | 71043 | 88211 | Cause |
|---|--:|--:|---|
| The races: a free lock was refused | | 1 | [An open bug](bugs/free-lock-was-refused-beside-an-expiring-host.md) |
| The races: an append gave `EINTR` | 1 | | It waited behind a failed truncate on an expired host, [a limit of the kernel](bugs/append-took-the-inflated-size.md) |
| `copy_file_range` was short beside a growing file | 1 | 1 | [A limit of the kernel](bugs/copy-is-short-beside-growth.md) |
| A plain read "ended at an outdated size" | | 1 | The same limit: see below |
| A mapping, `sendfile` or `splice` mixed two writes | 62 | 46 | [A local disk does that too](bugs/sendfile-mixes-two-writes.md) |
| `msync` through a read-only descriptor did not save another host's write | 1 | 1 | [A limit of the kernel](bugs/msync-of-a-read-only-descriptor-saves-nothing.md) |
| An asynchronous read gave `EAGAIN` | 37 | 34 | [It replaces a wrong length](cut-reads.md). Only one example of each kind was read |
| A `splice` gave `EAGAIN` during a meta failover | 1 | | **Not traced.** Its mount split calls at 1 MiB |
| A valid write gave `EINTR` | 4 | 1 | [A known issue](bugs/valid-calls-fail-with-no-fault.md) |
| `snapshot create` failed | 15 | 14 | It now exits with 6 for [an incomplete snapshot](incomplete-snapshots.md) |
| A schedule deleted an older snapshot beside a silent writer | 1 | 1 | It now goes on, and leaves that writer's files out |
| A healthy host's sync gave `EIO` after another host had failed | 2 | 4 | Dropped writes and stores [are reported on every host](bugs/healthy-host-hears-of-another-hosts-loss.md) |
| A chain's only survivor of a power cut waited for an operator | 1 | 1 | Intended, for recent files |
| Two drives lost writes, and the third's files gave `EIO` | 1 | | [A known issue](bugs/two-old-copies-put-a-current-one-in-doubt.md) |
| "A chunk in doubt gives old bytes" | 2 | 2 | It gave none. The read waited, because `catena trust` now asks for `confirm-off` |

**The plain read.** A write extended a file while another host punched the same range, and every later read showed the write's size with the punch's zeros. That is right if the write came first.
Only a `copy_file_range` that overlapped both contradicts that order: it had the punch's zeros, and the length from before the write. So the copy was short, and the search blamed the next read.

## Why the runs are vacuous

- Two scenarios and one script run `catena trust --accept-data-loss` without `confirm-off`. With a wrapper that confirms the servers which are indeed off, all three passed.
- One script gave no verdict in 330 s. It does not expect `EAGAIN` from an asynchronous read.
- In the first run, the mix on a full cluster had no write refused.

## Release 0.3.0

A run on release 0.3.0, with seed 60109, made 831,488 calls under 240 faults. 190 promises held and 21 were broken. One breach can break several promises:

| Breach | Times | In 0.4.0 |
|---|--:|---|
| A mapping, `sendfile` or `splice` mixed two writes to one chunk. | 115 | The same. [A local disk does that too](bugs/sendfile-mixes-two-writes.md). |
| A valid write or `ftruncate` gave `EINTR` or `EOPNOTSUPP`. | 5 | [Known issue](bugs/valid-calls-fail-with-no-fault.md) |
| A load from a mapping ended at an outdated size. | 2 | [Causes that fit](seen-sizes.md) have been removed. |
| `copy_file_range` returned a short count beside a growing file. | 2 | [A limit of the kernel](bugs/copy-is-short-beside-growth.md) |
| An asynchronous read ended at an outdated size, or gave `EINTR`. | 3 | Such a read [gives `EAGAIN`](cut-reads.md), which the check still counts. |
| In races, an append gave `EINTR` just after its host had been frozen. | 1 | [The cause](bugs/append-took-the-inflated-size.md) has been removed. |
| `msync` through a read-only descriptor did not save another host's write. | 1 | [A limit of the kernel](bugs/msync-of-a-read-only-descriptor-saves-nothing.md) |
| After a power cut, a chain's only surviving member served nothing without an operator. | 1 | Intended: [it cannot prove that it is current](../docs/recovery.md#when-chains-wait-after-a-power-cut) |
| Two drives lost writes, and the third member's copy was not used. | 1 | Not traced. After `catena trust --drives-are-current`, the files gave `EIO`. |
