# Chaos, and what it found

**Summary.** Catena makes its promises at the system call, but every earlier test was written by someone who knew the
code beneath it. Chaos is a test harness that was written from the documents alone: it records every call on real mounts
while it injects faults, and checks that history against each promise. Its first 2.33 million calls, with 202 faults and
drives in memory, returned no wrong byte; together with its fixed scenarios they exposed four bugs, one of which lost
data. Later sections add the Python package, bad links and hung drives; in about 70 episodes of such partial failures on
a busy machine, the longest call took 5.2 s. Two other runs broke the limit of 6 s, with calls of 6.7 and 6.8 s, and
overlapping faults of mounts and metadata servers stalled calls for up to 17 s. The last section traces the one read
that returned a state which the file had never been in.

**Problem.** The promises are made at the system call, and every other test was written with the code under it in view. The
simulator has no kernel, no meta and no client. So the recorder and the checker were written from the documents, without
reading the system, and their crate depends on the lab alone.

## Choices

| Question | Chosen | Why not the alternative |
|---|---|---|
| How to check linearizability | Every write carries a unique stamp, so a register is checked by sorting (Gibbons and Korach). Sizes and names have one changing thread, so their states are known | A search over orders is exponential in the calls in flight, and a stall puts all of them in flight. The sort agrees with an exhaustive search on 20,000 random histories, in a unit test |
| When an unsynced write may vanish | Only if its own mount was hit, no later sync of that descriptor succeeded, and no other host saw it | Treating every write of a hit mount as uncertain would excuse a woken owner that flushes over newer data |
| How to schedule faults | In episodes, with the cluster whole in between | With a steady stream, nobody knows how many copies are left, or which fault a stall belongs to |
| Who makes the calls | One child process, which logs each call before making it | A call into a frozen mount cannot always be killed |

It can fail: each check has a unit test with a bad history, and on plain tmpfs the recorder caught a torn read in 20 s (18,130 calls).

## What it found

    catena-test chaos DIR --seconds 110 --seed 1                       # and seed 2
    catena-test chaos DIR --seconds 360 --seed 30 --keep-going         # 40 with --overlap 1; 50 with --on meta,mount
    catena-test chaos DIR --seconds 100 --seed 60 --on meta,manager --faults split --overlap 1

These were 2.33 million calls, 202 faults and 12 crashes of everything, with drives on tmpfs and a load average of 40 to 175 on
32 cores. None gave a wrong byte.

| Violation | How it showed | State |
|---|---|---|
| Renaming a directory that another host had just moved gave `ESTALE`. No fault needed: the kernel still had it under its old parent | 4 times, names | Fixed |
| `fstat` gave `ESTALE`, not `EIO`, on a host that had been silent while its open file was replaced and collected | 4 times, checkpoint | Fixed |
| After a restart of everything, a chunk with two bad copies and one good was lost for good | `promises/damage.rs`, 3 runs of 12 | Fixed; 24 restarts of 24 since |
| With the meta leader cut from one storage server, truncates and writes past the end waited up to 5.6 s | 6 of 7 such faults, resize | Fixed by relaying the write; 1.08 s at worst in 5 such faults |

After the first three fixes, seeds 1, 2, 52 (`--on meta,mount`) and 70 (`--on storage`) passed: 774,600 calls and 68 faults.

Longest call under a single fault, over all those runs, apart from that stall:

| Storage server | Meta leader | Manager leader | etcd member | Another mount | Stalled or slow drive | No fault |
|---|---|---|---|---|---|---|
| 2.21 s | 1.55 s | 0.18 s | 0.84 s | 10.50 s | 3.19 s | 0.50 s |

A mount cut from one storage server held up another's read for the whole cut, 15.2 s. It is not dead, so no limit is promised.

## Python, unsynced appends, and other machines

**Problem.** Three things had come to be promised that no history could show: the same answers through the Python package, appends that return
before they are on any disk, and all of it through a real power cut.

| Question | Chosen | Why not the alternative |
|---|---|---|
| How to record Python | The recorder sends each call to a Python process and times it with its own clock | A second recorder in Python would need every workload twice, and the single-threaded ones could not move between a mount and the package |
| How to catch an append on no disk | A second file that each host reads every 10 s and syncs every 500 records, under `chase` and `outage` | On the tailed file, every look makes the earlier appends durable |
| What excuses a missing append | Its own host was hit, and no later record of that descriptor is there | "Its host was hit" alone would pass a log with a hole in one writer's records |
| How to order calls on separate machines | All hosts of a history share one machine, and so one monotonic clock; the servers are elsewhere | Clocks synchronised to within a round trip blur exactly the races that matter, which last less than one |

Each of these is `catena-test chaos DIR --python PYTHON --ignore-stalls`, on drives in tmpfs at a load average of up to 150. With three shorter runs
they made 4.99 million calls, 380 faults and 21 crashes of everything, and no violation. `catena-test record-remote`, on [separate machines](separate-machines.md#every-promise-checked-from-outside), then found two that they had not.

| Commit | Flags | Calls | Faults |
|---|---|---|---|
| `907f3b4` | `--seconds 240 --seed 101 --on meta,mount --faults chase,outage,kill,pause,cut --workloads append,modes,resize --gibps 0.03` | 307,360 | 35 |
| `907f3b4` | `--seconds 240 --seed 202` | 854,165 | 45 |
| `4c79c33` | `--seconds 360 --seed 400 --on meta,mount --faults chase,outage,kill,pause,cut,mute,split --workloads append,resize --gibps 0` | 277,912 | 47 |
| `4c79c33` | `--seconds 360 --seed 500` | 1,326,292 | 68 |
| `4c79c33` | `--seconds 360 --seed 600 --on storage --faults rollback,rewind,kill,wipe --workloads overwrite,append,slices --gibps 0.03` | 532,960 | 59 |
| `b8a5161` | `--seconds 240 --seed 700` | 910,022 | 42 |
| `b8a5161` | `--seconds 240 --seed 800 --on meta,mount --workloads append,resize,modes --gibps 0` | 343,106 | 36 |

The first two already had the appends that `353b328` added to resize.

Scripts, not kept, tried what chaos does not draw. Three hosts appended to one file until a quota (5 runs) or full drives (3) stopped them, in six of the
runs with a script killing the metas in turn: each host's records were a prefix of what it had written, and a host that lost any was told by `close`.
Shared appends also survived the killing of both metas and both writers straight after `rename`, `close`, `O_DSYNC`, `RWF_DSYNC`,
SIGTERM, or `fsync` of another descriptor.

## Partial failures

Chaos also [cuts leaders off from their users, and damages links and drives](../testing/promises.md), alone or beside one dead server. It judges three things: no call stalls
for over 6 s, the status names the part within 10 s, and every chain is whole again while the fault lasts. These are the worst figures of about 70 such episodes,
on a shared machine at load averages of 20 to 340.

| Fault | Longest call, alone | Beside a dead server | Named after |
|---|---|---|---|
| `strand` | 1.9 s | 3.7 s | 3.9 s |
| `lossy-link` | 4.2 s | 5.2 s | 3.6 s |
| `slow-link` | 3.7 s | 4.3 s | 3.6 s |
| `sever` | 1.8 s | 3.1 s | 1.8 s |
| `hung-drive` | 2.7 s | 5.0 s | 2.7 s |
| `hung-replacement` | 2.5 s | 2.5 s | 3.2 s |
| `slow-drive` | 2.4 s | 2.6 s | 2.7 s |
| `media-errors` | 0.3 s | 2.2 s | 0.4 s |
| `dead-at-boot` | 0.9 s | 2.6 s | 0.4 s |
| `full-drive` | 2.7 s | 2.5 s | 0.2 s |

`full-drive` failed at first: appends and overwrites on that drive's chains gave `ENOSPC`, although the other eleven drives had room, and that ended the main job. Some reads gave `EIO`.
All ten that we traced were on read-write descriptors whose buffered writes the `ENOSPC` had dropped; such a descriptor refuses reads so that its writer cannot take old bytes for its own.
We tried excusing `ENOSPC` in the checker and took it back, because a training run does not excuse it. [The drive now leaves its chains](drive-lifecycle.md).

Since then `catena-test chaos DIR --faults full-drive --seconds 50` has run 15 times with seeds 1 to 7, and no call has failed. Two of those runs, which are not in the table, broke the limits
on stalls with calls of 6.7 and 4.5 s. They ran side by side on one busy disk at a load average of 110, and in both etcd reported slow requests during the same minute.
The same seeds stayed under 2.3 s with the lab in memory, and on that disk at a lower load.

The first check of the status passed a slow link as named after 0.0 s: the same server still carried a remark from an earlier media error. Only what is new in the status counts now.

### The slow full-drive runs

The logs of those two runs were not kept, so we cannot prove their cause. A busy processor alone does not explain them: seeds 1 and 2, side by side on one disk at
load averages of 110 to 185, stalled for 2.8 s at most. A slow etcd would. Taking the drive out of its chains needs a commit there, and so does every change to metadata.
We froze all three etcd members at the moment that the drive filled:

| etcd frozen for | 0 s | 2 s | 4 s | 8 s |
|---|---|---|---|---|
| Longest call | under 0.7 s | 2.04 s | 4.15 s | 8.15 s |

Catena adds 0.15 s at most, and no call failed, not even after the 6 s for which a writer retries `ENOSPC`. In a lab, etcd shares its disk with twelve drives. In production it needs its own.

## Calls of 17 seconds

Two runs with overlapping faults had a call of 17 s, and their histories were not kept. We suspected a chain that was down to one member. That was wrong as far as we can tell:
with up to three faults on storage servers at once, the longest call took 4.0 s. Faults of mounts and meta servers together gave 15.5, 16.3 and 16.4 s.

    catena-test chaos DIR --seconds 110 --seed 21 --faults kill,pause --on meta,mount --gibps 0 --workloads overwrite,resize,names,modes

| Seconds | Event |
|---|---|
| 100.6 | One meta server is frozen, and a rename begins to wait |
| 100.9 | The other meta server is killed, so none can lead |
| 103.6 | Another host's mount is killed |
| 106.5 | The meta servers are back |
| 117.1 | The dead host's lease ends, and the rename returns after 16.4 s |

The two waits add up, because a new meta leader gives every client a whole lease of 10.5 s to come back. It cannot tell a dead host from one that
found no leader. The old leader could record who had already gone silent, and the new one could continue that count. We did not build this. A leader that is
[cut off from its clients](cut-off-leaders.md) would record them all as silent, and healthy hosts would then lose their unsynced writes to save a few seconds.

Chaos sets no limit for overlapping faults, and used to print only the length of the longest such call. It now prints that call and the faults around it.

One run did break a limit, at a load average of about 100. A server was killed, and 1.8 s later another began to lose 30% of its packets (`--seed 2` with only the partial faults, at `8f4d0d8`).
A read of a shared log waited 6.8 s: 1.0 s for the dead server, 4.0 s for the verdict on the link, and 1.8 s after that verdict.

## Wrong guesses

With seed 26 every call hung. The injector had restarted a mount while it held both managers frozen, and waited for that mount before it would
wake them. Nodes now start on threads of their own, and must be up by the end of the episode.

Python's first appends hung for good in three rounds, and we blamed a client that joins during a new leader's wait. Sixteen such clients did not
hang. The package had been reinstalled in mid-campaign, and only processes started after that hung: the messages had changed between the two
commits, and the protocol's number had not. With matching builds the same seeds pass.

The test of a host cut from meta first failed with a successful `fsync`, and once hung. The test was at fault: to cut, the lab starts
`nft`, and each start called `close_range` with `CLOSE_RANGE_UNSHARE`, which still copies and closes the first 64 descriptors. Each close is a FUSE flush, so the
writes were durable before the cut. The same steps from another process gave `EIO` three times of three. The lab now starts every
process from one thread, which leaves the descriptor table before any mount is up. The test's assertions are unchanged.

## An hour, and one read that took a day to explain

`catena-test chaos DIR --seconds 2880 --seed 7000 --keep-going --ignore-stalls` ran for over an hour at `6e6926d`, on a crowded machine: 433 faults, 24 crashes of everything, 7.7 M calls, no violation.
At `d7e6bf8`, seeds 9001 and 9101 gave none in 1.2 M calls.

But at that commit the chaos test of `make test` (seed 1, a debug build, a busy machine) failed once. No fault was in force; a cut of the meta leader had ended 1.3 s before.

| Seconds | Host | Call on one file | |
|---|---|---|---|
| 40.643-40.722 | 1 | Truncate to 119,632 | |
| 40.657-40.912 | 0 | **Read 131,072 bytes at 0** | **Gave 120,072 bytes, with D among them** |
| 40.723-40.854 | 1 | A: extend to 120,072 | |
| 40.854-40.856 | 1 | B: extend to 122,864 | |
| 40.856-40.879 | 0 | C: extend to 125,032 | |
| 40.879-40.899 | 0 | D: overwrite 19,096 bytes at 86,096 | |
| 40.899-40.920 | 0 | Write 55,040 bytes at 8,443,240 | |

The read had its length from before B and its bytes from after D. Each byte was one that the file held during the call, and the next read saw all four writes, so nothing was lost.
A read that meets the end asks for the size again after fetching (`client/src/read/mod.rs`, `growing.rs`), which should rule this out. Reading that code, the hedged fetch and meta's answer did not show how it got through.
Ten thousand rounds of those same calls, with no faults, did not reproduce it.

They were not the same calls. The history shows an append as a write at the offset where it must land, and we had replayed it as one. What gave it away was that B took 2 ms, too little for any disk.
B and C were appends, which return before they reach their chunk, and [D overtook them](ordered-appends.md#an-overwrite-that-overtook-an-append).
