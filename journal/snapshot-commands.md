# Snapshot commands and schedules

**Summary.** A user, or a job in a container, must be able to take a snapshot without the cluster's credentials. So `catena snapshot` sends
an `ioctl` to the mount, which asks meta as the calling user. An `ioctl` ignores read-only mounts, so each change first gets a permit through `setxattr`, which does not.
The meta leader carries out schedules as ordinary calls without a session. A snapshot of a million files took 0.39 to 0.52 s, and held up writers no longer than that.
With 100 snapshots the benchmarks' medians were within 4% of those without, but single pairs of runs differed by up to 25%.

## How a command reaches meta

These options were compared by reasoning, and only the last was built.

| Option | Problem |
|---|---|
| The command is a client of its own | It needs credentials, which users and containers lack, and whose holder can claim to be anyone. It must also translate a path under `--subdir`. |
| `mkdir .snapshots/NAME`, as in CephFS | `.snapshots` does not exist before the first snapshot, and an error number cannot say which of several things is wrong. |
| `setxattr` on the directory | The kernel locks the directory for the whole call, which can take 30 s. It too returns only a number. |
| `ioctl` on the directory | It returns a message and takes no lock. But the kernel does not check that the mount is writable, so root in a container could delete snapshots through a read-only bind mount. |
| `setxattr` for a permit, then `ioctl` | It costs one more system call, which does not reach meta. |

After a crash of the serving process, its successor repeats only requests that fit in a slot of 512 bytes. The `ioctl` has 12 KiB, so the caller gets `EIO` and no second effect.
A compile-time assertion keeps that true.

## Restoring a tree

FUSE does not tell the mount a caller's groups, so a restore inside the mount or meta could not check permissions as the kernel does. The command therefore walks the tree itself.
For each regular file it sends the `ioctl` to the open source, which proves that the caller may read it, and names a staging directory that the caller owns.

The first plan was to build a tree and rename it over the destination. That fails in the main case: after `rm -rf DIR`, `DIR` still exists, because it holds the snapshots.
So existing directories are merged. The first test then showed `--replace` stopping after four of six files, at a directory that was not writable. The command now checks before it changes anything.

## Schedules

A timer on a host stops with that host. In the leader, a scheduled call waits in the same queues as a client's, so that readers who keep taking leases cannot starve it.
A snapshot is named after the start of its interval, so a new leader that repeats a run finds the name taken and goes on.
Retention counts snapshots and ignores their age. Retention by age would delete all of them after a long outage or a jump of the clock.

## fsck and backups

Both used to assume that a chunk belongs to the one live file whose number it bears. They now share one list of expected chunks, built from all live and preserved layouts.
`fsck` builds that list itself and does not ask the collector's function, so that it can notice the collector's mistakes.

## Measurements

On one machine with 32 cores. The million files are empty, and the lab has three etcd members. Other work kept the load average between 40 and 185.

    testing/measure/snapshots million --etcd

| 1,001,253 inodes, six writers on two mounts | Five snapshots, in seconds |
|---|---|
| The command | 0.39, 0.48, 0.52, 0.44, 0.44 |
| The longest write, append or create (0.03 before the first snapshot) | 0.37, 0.46, 0.52, 0.43, 0.42 |

The benchmarks ran on an otherwise idle virtual machine of that size, with 1 GiB of new data that fits in the servers' memory, and every byte checked.
Each pair had a new lab, and the run without snapshots came first.

    testing/measure/snapshots train checkpoint --pairs 1 --seconds 4     # three times

| GiB/s | No snapshots | 100 snapshots | Ratio of the medians |
|---|---|---|---|
| The main job | 8.85, 7.63, 10.07 | 8.84, 5.68, 9.89 | 1.00 |
| A checkpoint | 1.06, 0.93, 0.88 | 0.96, 1.01, 0.89 | 1.03 |

Two of the six pairs missed the limit of 5%: the main job's second (0.75) and the checkpoint's first (0.91). During the second pairs, the virtual machine waited two to four times as long
for its host's processors as during the others. Runs this short and this noisy show no cost, but cannot rule out one of 5%.
