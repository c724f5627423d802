# Logs that thousands append to and hundreds tail

**Summary.** An append returns only once every reader's kernel [has the new size](followed-sizes.md). That took a second call from each appender, three messages for each reader in each round,
several commits in sequence, and a walk over all readers at every call. Now an append takes one call and waits for one commit, a notice carries the size, and meta's work for a call does not depend on the number of readers.
Sizes are as exact as before. 3,000 hosts make 5,900 appends a second beside 500 tailers, against a target of 20,000. **A lone writer beside a reader is still slow, and a dead reader still stops a log for 11 s**, because [the only way out makes `FIONREAD` wrong](#what-stands-in-the-way).

The code is `meta/src/volume/followers.rs`, `follower_set.rs` and `client/src/read/growing.rs`.

## Where the time went

A profile of 300 appenders and 50 tailers was flat. Meta spent about 90 µs on each message, nearly all of it on the network and on waking threads. So messages and commits were what had to be counted.

| | Before | Now |
|---|--:|--:|
| Calls for one append | 2 | 1 |
| Messages to meta for each reader in a round: the poll, the fetch of the size, the answer | 3 | 2 |
| Commits that an append to a busy log waits for in sequence: its own, and those that held back the readers' fetches and the announcement's answer | 3 or 4 | 1 |
| Calls to meta for a read at the end of a busy log | 4 or more | 3 |
| Fetches for that read, of which two had all its bytes | 3 or more | 1 |
| Readers that meta visits for one call, and waiting records for one read | All | 2 at most |

## The changes

| Change | Why it is right | Rejected |
|---|---|---|
| **An append's answer waits for the followers** | It is the wait that its announcement made. A withdrawn call, a large one, and one to a leader that lacks claims are answered at once, and their writers announce as before. | A time limit on that wait. Under overload each append would have taken two calls again. |
| **A notice has the durable size** | A fetch gives no more. The follower fetches after all if it has heard of the file since, as after a truncate. | Sending the latest size once it is durable. Built first: a busy log always has two commits ahead of it, so rounds came only at every second commit. |
| **Those answers wait for no later commit** | The record's outcome is in the same commit as its size. | |
| **A read stops at the size that it learnt first,** if meta says afterwards that the write epoch has had only appends | Only an overwrite can make the bytes newer than the size. | Asking only once. The first overwrite would then have to wait for every reader, even a dead one. |
| **A host that appends and also reads** fetches no size if its own notice has raised its kernel's to the record's end | The append has shown no more than that end. The mount's model of the kernel checks this rule. | Raising to that end without a fetch. Another host's truncate may have removed it. |
| **Indexes** of the followers by size, and of the backlog's acknowledged records | | |

A lone appender no longer returns early beside a follower. Its announcement waited for the record to be durable anyway.

## Measurements

**At full size** ([3,000 mounts](time-at-full-size.md), one run each, before the change for hosts that append and read). The earlier code was not run there with tailers.

| One log | Appends a second | A typical append | A record is seen after |
|---|--:|--:|--:|
| No tailer | 19,800 | | |
| 500 tailers | 5,900 | 0.48 s | 1.0 s, and 2.1 s for the slowest 1% |
| 500 tailers, at a set pace | 3,000 | | 0.57 s |

**On one machine.** `catena-test measure tailed-log LAB --appenders 300 --tailers 50` checks every record, and each tailer's size whenever a call returns.
The lab was in memory, and everything shared four cores of a very busy machine, so only large differences mean anything. The runs were in turn, within each row.

| Appends a second | Before | After |
|---|--:|--:|
| Without sizes in notices, and with 600 appenders and 100 tailers | 1,897, 1,485 | 2,555, 1,352 |
| With the first design for sizes in notices | 1,964, 2,945 | 3,374, 3,990 |
| Meta's processor time for each of those appends, µs | 335, 290 | 229, 198 |

The second build made 12,109 a second with no tailer, and 5,895 if the tailers read once a second and not ten times.

**Each change's own gain was not timed,** and nor was the final design against the old one. The table of counts above is from reading the code. With eight real mounts, the noise was larger than any difference.
One of those runs had an append of 4 s, on cores that another lab was using too. Thirty further starts of such a log had none over 0.4 s, and its cause is unknown.

## What stands in the way

**The target for a crowd was 20,000 a second, each seen within 1 s. It is missed by a factor of 3.4.** A kernel lets one append at a time through, so 3,000 hosts need an append to return in 0.15 s, and it takes 0.48.
The run did not trace that time. Two causes are likely. An append waits for the round in progress and then for its own, and a round is as slow as the slowest of 500 hosts.
And all tailers read the same chunk, from its three replicas, which also take the appends. To try next: rounds that overlap, so that each follower is told again as soon as it has answered.

The targets for one writer were 70% of its rate beside `tail -f` or 64 idle readers, and a stall of 0.5 s when one of them dies. Both are missed.

Linux answers `FIONREAD` on a regular file from `i_size`, and calls no file system (`do_vfs_ioctl` in `fs/ioctl.c`). It ends `sendfile`, copies and asynchronous reads at that size too, and a descriptor does not say which of those it will be used for.
So when an append returns, a reader's kernel has one of three sizes:

| Its size | Result |
|---|---|
| Too small | A false end of file |
| Too large, having been inflated beforehand | `FIONREAD` is wrong, with no fault. So is `statx` with `AT_STATX_DONT_SYNC`. Commit 3c45cc8b did this, and kept 100% beside idle readers and 20% beside a tailer. |
| Exact | The append has waited for a round trip to that host. An unshared append takes [0.035 ms](shared-append-limits.md), so 70% allows 0.015 ms for it. |

A writer cannot tell a dead reader from one that is cut off, and must wait until that host has inflated its sizes by its own clock. With 0.5 s for that, every pause of 0.5 s would give a wrong answer. We kept the exact size.

Giving idle readers an owner's buffered size would save the drives and the commit, but not the round trip. `FIONREAD` would then show bytes that the writer's death can take back. It was not built.

## The checks

`meta/src/volume/tests/follower_model.rs` runs hosts with a kernel's size against the production volume, with truncates, withdrawn appends, slow commits and failovers. It finds three planted bugs.
It did not find a fourth in 2,000 seeds, a durable size that an unsaved truncate has removed, so a scenario forces that order. `tests/crowds/tailed_logs.rs` bounds meta's steps for up to 12,500 hosts.
