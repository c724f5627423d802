# Format levels and rolling upgrades

**Summary.** A new release could write a format that the old one cannot read, so an upgrade could not be undone. The cluster now has a
format level, and new formats stay off until the operator finalises the upgrade. The manager refuses that while any node might not cope.
Servers also hand over on SIGTERM, in 20 to 210 ms, where a kill makes calls wait for a lease of up to 2 s. Under load, a cluster was
upgraded node by node, rolled back, upgraded again and finalised with no error and no wrong answer. The longest call took 0.26 to 1.02 s
in four runs, and 2.6 s in one.

## The problem

Meta read the previous format of its log but wrote only its own, so the first new leader made the upgrade permanent. Nobody could see
which releases were running. Servers treated SIGTERM as a kill, so each of 240 restarts would have stalled writes for a lease.

## What turns a new format on

We compared these on paper, and built only the last.

| Option | Why, or why not |
|---|---|
| A flag in each server's settings | It needs a second restart of every server, and nothing checks that the nodes agree. |
| The manager raises the level once every node is new | The last node's upgrade ends the chance to roll back, just when the new release starts to be tested. |
| One switch for each feature | Every combination would need testing. With one number, a release has two states. |
| **One number, raised by a command** | The operator chooses when to give up rolling back. |

Code asks `level.allows(Feature::StoredGaps)`. `crates/types/src/release.rs` says how to add a feature.

## Where the level is stored

The manager's store alone is not enough. A backup from before the upgrade would lower the level, and an old storage server opens its
drives before it has heard from a manager. So there are three copies:

- **The manager** commits the level before it tells any node. Level 1 has no record, so a cluster that has not been finalised can
  still go back to `c411024`.
- **Each drive** records the level from its server's grants, and an older release refuses the drive before it opens the log. Heartbeats
  carry the level back, so a rebuilt or outdated manager's store regains it.
- **Each volume** logs the level as a change, ahead of the first change that needs it. A new meta leader therefore knows what it may
  write without asking the manager.

Releases are not stored. Storage servers name theirs in each heartbeat, and all other nodes report every 2 s. A new manager waits 6 s
before it finalises, so that every running client has reported. A client that was silent for all that time and returns with an old
release fails its calls with `EIO` as soon as the manager answers it.

## What we got wrong

- **A manager on the wrong store would have finalised the cluster.** An empty store starts at the newest level. In the first design,
  storage servers learnt the level as all other nodes do, so a mistyped `--store` would have marked every drive for good. Drives now take the
  level only from a grant, which follows [the check of the store](wrong-stores.md), and other nodes get no level until there are chains.
- **A stopped standby was forgotten.** The manager remembered it for ten minutes, but a rolling upgrade always changes the leading
  manager. Servers already report the managers and meta servers that they cannot reach, so those reports now block finalising too. A meta
  standby can still be forgotten, because nothing lists those. It then refuses to start, which costs a standby and no data.

## The first gated format

Meta kept the end of each file's last gap only in memory, so after a failover an [ambiguous write](ambiguous-writes.md) into an earlier
gap failed with `EINTR`. At level 2 meta logs it, at a cost of one small change when a file gains a gap and none otherwise. The test in
`crates/catena/tests/files/upgrades.rs` sees that write refused at level 1, and accepted after finalising.

## Stopping a server

On SIGTERM a leader resigns, so its standby need not watch 0.8 s of silence. A storage server sets a flag in its heartbeats. The manager then
takes it out of each chain that keeps two copies, in the way that it takes out a slow member, and the server hands its lease back at once.

| From the logs of runs 2 to 4 below | Count | Time |
|---|--:|--:|
| From SIGTERM until another manager leads | 12 | 21-208 ms |
| From SIGTERM until another meta server leads | 14 | 38-163 ms |
| From the manager's first sight of the flag until the storage server has left all its chains | 39 | 61-123 ms |

## The trial

    make harnesses
    testing/measure/rolling-upgrade /var/tmp/upgrade

The script builds `7794478` (protocol 6, level 1), and starts three etcd members, two managers, two meta servers, four storage servers
and two mounts from it. It moves all ten Catena nodes to the current build (protocol 7, level 2), back, and forward again. Finalising must be
refused while one mount is old, and afterwards each kind of node must refuse the old binary. The main job reads 0.1 GiB/s and writes
checkpoints throughout, with every byte checked, and [chaos](chaos.md) records and checks ten other workloads. At the end every process is
killed, and all files are audited.

These are release builds on one shared machine of 32 cores with one disk, which other jobs kept at a load average of 30 to 80. The data
set is small, so most reads came from memory. The table gives the longest call, in seconds, during each kind of step.

| Run | Calls checked | Errors or wrong answers | Manager | Meta | Storage | Mount | Finalise, or a refused rollback | No step |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 137,635 | 0 | 0.35 | 0.29 | 2.60 | 0.64 | 0.43 | 0.67 |
| 2 | 144,100 | 0 | 0.54 | 0.66 | 0.44 | 0.64 | 0.16 | 0.35 |
| 3 | 141,077 | 0 | 0.19 | 0.74 | 0.38 | 0.38 | 1.02 | 0.61 |
| 4 | 158,177 | 0 | 0.16 | 0.14 | 0.13 | 0.10 | 0.17 | 0.26 |
| 5 | 192,465 | 0 | 0.22 | 0.59 | 0.42 | 0.26 | 0.34 | 0.40 |

We did not find the cause of the 2.6 s in run 1, whose logs were not kept. A build was writing to the same disk at the time.

An earlier attempt started from `ecddfff`, and three storage servers panicked during its last pass. Both of its binaries lacked `85abe13`,
which fixes a panic when a returning replica compares a chain of over 256 chunks.
