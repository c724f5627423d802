# The outside check of release 0.5.0

**Summary.** [The outside check](../testing/promises.md#the-outside-check) ran on the product code of `90d60435`, with seed 41177, for 600 s on an otherwise idle machine of 32 cores. It was not vacuous.
In 993,798 calls under 313 faults, 247 promises held, 47 were broken and 42 were not exercised. Release 0.4.0 had 244, 50 and 42. Each breach is a known issue, a limit of the kernel, or an error that this release documents.

The check was written for 0.4.0, so its scenarios and mixes were first given the stronger promises about dropped writes. Two scenarios had crashed on them.
A review found two of its new excuses too wide, and they remain: it accepts a `close` that reports another host's lost tail, and an error for a loss that has been rewritten. Its random stage still judges by 0.4.0's promises.

## The breaches

Most were traced from their labels and one example. None was reproduced for this entry.

| Breach | Times | Cause |
|---|--:|---|
| `flock` on a directory, `getcwd`, `munmap` on a cut-off host, `syncfs` with no loop device, `msync` through a read-only descriptor, reads while the whole mount is frozen, a short `copy_file_range` | 9 | [The kernel's limits](../docs/semantics.md#the-kernels-limits) |
| A mapping, `sendfile` or `splice` mixed two writes | 112 | [A local disk does that too](bugs/sendfile-mixes-two-writes.md) |
| SIGTERM lost flushed writes after native code had changed its action | 1 | [An open loss](bugs/some-native-sigterm-handlers-lose-writes.md), whose fix failed |
| An asynchronous read gave `EAGAIN`; a schedule left out a silent writer's file | 67 | [What other fixes have cost](bugs/some-fixes-narrowed-a-promise.md) |
| `splice` gave `EAGAIN` | 5 | [A known issue](bugs/sendfile-gives-eagain-after-a-long-read.md) |
| An asynchronous write gave `EINTR` | 7 | [A known issue](bugs/valid-calls-fail-with-no-fault.md) |
| In the races, an append gave `EINTR` after its `open` had waited 38 s | 1 | [A known issue](bugs/append-is-refused-after-crashes-in-a-partition.md) |
| A log without `O_APPEND` failed for good; a dead host kept a quota; a down volume blocked an unlock | 3 | [Known](bugs/log-fails-for-good-after-a-pause.md) [open](bugs/dead-host-keeps-a-closed-files-space.md) [bugs](bugs/down-volume-blocks-unlocks.md) |
| A chain's one survivor waited for the operator after a power cut | 1 | [Documented](../docs/semantics.md#what-survives-which-failure) |
| A sync or a snapshot reported a failed host's stores | 17 | [Dropped writes](../docs/semantics.md#dropped-writes) |
| A read or an `open` gave `EIO` | 1,202 | The same. Stores to mapped files had found no room, and the load never ran `sync FILE` |
| A restored file was missing | 105 | The restore left out a file whose last write had been refused, and said so. The load kept restoring that one snapshot |
| A sync gave `EIO` beside a frozen host that had used `splice` | 6 | Probably [a reader that counts as storing](bugs/reader-of-zeros-counts-as-storing.md). We read one of the six |
| A `sendfile` took 3.14 s when a server was wiped, at a load of 92 | 1 | [A stall over its target](bugs/some-stalls-exceed-their-targets.md) |

An earlier run of the scenarios alone showed [a lost write](bugs/write-was-sent-again-after-a-lost-lock.md), which is fixed.

## The older reproductions

Of the 143 from before 0.4.0, 133 pass. Three show known issues: a needless doubt after a restore, the blocked unlock and the kept quota. Seven gave no verdict:

- Three stop because a command now refuses or warns: `accept` without `--accept-zeros`, twice, and an incomplete snapshot.
- One needs a release before 0.4.0, and one a mount without `close_range`, which no longer starts.
- One ends at an asynchronous read's `EAGAIN`.
- In one, `fsck` waits for over a minute while chains are down.

Of the 73 that showed 0.4.0's bugs, 63 pass. Five show known issues: two waits behind a chain that is down, `EINTR` while the mount can start no thread, `ESTALE` from a creating `open`, and the hang after a crash with 6,000 modified files.
One gave no verdict, because its [remount was refused](bugs/remount-is-refused-with-many-written-files.md). Four that slow the whole machine were not part of this run.

## Packages

From a fresh clone, a few commits earlier, `make demo` passed, and so did the demo of the unpacked Debian package outside the checkout.
With the Python package from a wheel, and from a Git URL, four ranks read shards, saved eight checkpoints and appended to a log while a server was killed. Every byte was right. Installing the Debian package under systemd was not repeated.
