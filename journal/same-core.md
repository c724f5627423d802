# Serving a lone caller on its own core

**Summary.** `ls -lR` of 3,000 files sends 57,000 FUSE requests, and each took 90 µs, of which the mount's own work was about a sixth. The rest was waking idle cores.
While one thread sends a long burst of small requests, a receiver now shares that thread's core. A request takes 16 µs, and `ls -lR` is six times as fast.
**`git status` gains only 1.4 times**, because it uses several threads, and `import pandas` 2.4 times. The aim was five times, or twice a local disk's time.

The code is `mount/src/workers/same_core.rs`.

## The floor

A toy server that answers only `GETATTR`, with one caller in another session, on a 32-core virtual machine that ran a few other tests. Microseconds for each request, in three runs:

| The server | |
|---|---|
| Six threads asleep in `read`, as the mount has on a busy machine | 77, 67, 109 |
| One such thread | 74, 56, 65 |
| One that spins, as the mount has on an idle machine | 22, 32, 35 |
| One that follows the caller's core | 58, 94, 78 |
| That, with `SCHED_IDLE` during each reply, as in [the earlier attempt](path-requests.md#a-second-attempt-serve-the-caller-on-its-own-core) | 17, 16, 18 |
| **That, with `SCHED_IDLE` throughout** | **9, 9, 10** |

Following alone fails because the kernel wakes the caller on another, idle core. The earlier attempt changed its policy twice for each request, did not stay pinned, and ran only while cores were spare.

A thread with that policy can be starved, and the threads that it starts inherit both the policy and the pin. Resetting those at each of some twenty places that start threads would sooner or later miss one.
So a watcher ends a stay that has made no progress for a millisecond, and sweeps the process's threads every 20 ms while there are stays. A blocked request can thus delay another caller by about 2 ms.

## Results

Two labs of three servers, in turn, with 3,000 files of 2 to 14 kB in 100 directories, and all caches warm. Builds were paused, but other tests ran. The new build also has [tree leases](tree-leases.md).
Pinning an unchanged mount and its caller to one core gave 0.94 s for `ls -lR`, so that row's gain is this change's. The other rows do not separate the two. Seconds:

| | Local disk, one run | `01a14f72` | Now | Times as fast |
|---|--:|---|---|--:|
| `ls -lR` | 0.05 | 5.54, 5.40, 5.33 | 0.92, 0.97, 0.79 | 5.9 |
| One Python process reads every file, in random order | 0.08 | 6.92, 6.98, 6.61 | 1.22, 0.93, 0.96 | 7.2 |
| `import pandas` | 0.92 | 3.94, 4.16, 3.51 | 1.78, 1.66, 1.63 | 2.4 |
| `git status` | 0.03 | 0.71, 0.67, 0.62 | 0.52, 0.50, 0.45 | 1.4 |

The loader's local time is from an earlier run, in which the import took 0.75 s. So the import takes 1.8 to 2.2 times as long as locally. `testing/measure/small-trees ls load status import` has the same four programs.
Several callers at once gain nothing, so neither does a loader with several workers.

## Fewer requests

We looked again at letting the kernel cache names and attributes, and [the objection](path-requests.md) stands: a timeout starts when the caller next runs, so a paused machine could give a stale answer.

One form looks sound, and was not built. If only names are cached, each use of one still follows a `GETATTR` for its directory, at which the mount can check its lease. That would nearly halve the requests.
But dropping a name takes the directory's lock, which that request's caller may hold. The checks of renames rely on seeing both lookups, and a successor would have to know what is cached.
