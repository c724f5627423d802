# Checking snapshots from outside

**Summary.** A snapshot promises to be the whole tree at one moment, while many hosts write to it without syncing. The "snapshots" workload of chaos checks that from the
recorded calls alone. It breaks each read into facts, finds when each fact can have been true, and requires one moment within the `create` command that suits them all.
Both planted bugs fail the check within eight seconds. Its author wrote none of the snapshot code.

## The check

Every write has bytes that identify it. A *fact* is one thing that a read shows: this word holds that write's bytes, the file has this size, this record or name is there or is not.
A fact can be true from the start of a change that makes it so, until the end of the first later change that certainly undoes it. A change is not certain if it failed, or if
it was an unsynced write whose own host failed before the snapshot was complete.

Three promises then become one condition: the times of all of a snapshot's facts, over all its files, must share a moment with the command that created it. A missing
write ends a fact's time before the command. A write from after the command starts a fact's time too late. A snapshot that has a writer's second change without its first has two
facts with no moment in common. Every later read of the same file must repeat the first, and reads of the live tree are checked fact by fact.

| Option | Why it was or was not chosen |
|---|---|
| Stop the writers, copy the tree, and compare | It never takes a snapshot while a write is in flight, which is the hard case. |
| Search for an order of all calls, as races does | A round has tens of thousands of calls, and a search handles a few hundred. |
| A time for each fact (chosen) | It needs no search, and a violation names the few calls that prove it. It can miss a wrong order among changes that overlap each other. |

The recorder does not start `catena snapshot` itself. A child process would inherit the recorder's descriptors, and closing them would make every workload's unsynced
writes durable. Chaos would then test much less, and still pass. Shells that start before any file is open run the commands.

## The planted bugs

A debug build with the `sabotage` feature switches on the bug that `CATENA_PLANTED_BUG` names. Release builds have no such switch.

```sh
scripts/cargo build -p catena -p catena-test -p catena-types --features catena-types/sabotage
CATENA_PLANTED_BUG=SnapshotChunkFreed target/debug/catena-test chaos /tmp/chaos --seconds 8 --overlap 0 --gibps 0 --workloads snapshots
```

| Bug | Violations in 8 s | What chaos reported |
|---|--:|---|
| `SnapshotChunkFreed`: the collector frees a chunk that a snapshot needs | 49 | Reads of snapshots that existed gave `EIO`. |
| `FrozenChunkPatched`: a snapshot's chunks are overwritten in place | 13 | Snapshots changed between reads or held later writes, and restored files had wrong bytes. |

## What it found

In one of its first runs with faults, a live file showed bytes that had been punched out 0.7 s earlier, on a mount whose serving process had crashed in between. Without snapshots, a punch patches
the chunk on its chain, and so is durable when it returns. With them, it changed a copy that no commit had yet put in the frozen chunk's place. The punch now commits first.

No other run found a violation. They covered failures of servers, leaders, drives, links and hosts, and over 100 crashes of serving processes. The machine was busy, so stalls were reported but not judged.
After one run, removing every file left no chunk on any drive.

## Crashes during a copy

Random faults seldom meet a copy in progress, so `testing/regressions/test_copy_on_write.py` holds one at each step by stopping nodes: reading the frozen chunk, storing
the copy, and publishing it. It then kills the serving process, the host, meta or the storage servers, or cuts the power. Overwrites, a punch, a truncation and an append
must each be whole or absent, and the snapshot unchanged. After the snapshot's deletion and a sweep, `catena fsck --data` must find nothing. It has found no bug.
