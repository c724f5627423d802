# The oldest release that a mount is taken over from

**Summary.** A remount replaces only the serving process, so a mount can be far older than the program that serves it.
The mount therefore carried code for the leftovers of every release, and five open bugs were in that code, which no test in CI could reach.
Release 0.4.0 talks to, and takes over from, nothing older than 0.3.0. It refuses such a mount before it contacts the cluster, and the old process serves on.
Operators unmount those hosts once. Stored data of every format level still opens.

## The problem

| Bug | What an older release left |
|---|---|
| [Two mappings disagree](bugs/two-mappings-on-one-host-disagree.md) | Two FUSE nodes for one file |
| [A rollback makes a read-only mount writable](bugs/rollback-makes-a-read-only-mount-writable.md) | A supervisor that admits any successor |
| [A shared lock counts as exclusive](bugs/inherited-shared-lock-counts-as-exclusive.md) | Locks with no record of their kind |
| [A running program is overwritten](bugs/another-host-overwrote-a-running-program.md), in part | Programs with no record that they run |
| [A long append fails at a rollback](bugs/long-append-fails-at-a-rollback.md) | A meta server that takes no long record back |

## Options

| Option | Result |
|---|---|
| Repair each leftover: ask meta for a lock's kind, find programs in `/proc`, and let nodes take turns | Not built. Taking turns had been built, and could repeat one instruction for ever. A serving process cannot repair its supervisor at all |
| Rely on the protocol version | It ends the last bug only. A supervisor never talks to the cluster, and a cluster of 0.3.0 admits clients of both 0.2.0 and 0.4.0 |
| Have the supervisor state its release in a message | The supervisor of 0.3.0 is released, and states none |
| Ask only the supervisor's program for `--version` | The first sketch. It misses a mount that 0.3.0 began and that was then rolled back to 0.2.0 |
| **Ask the programs of the supervisor and of the serving process** | Chosen: `mount/src/older_releases.rs`. It starts one or two short processes in a remount, and none if the program is the same |

## What the check cannot see

Suppose that 0.2.0 served a mount, 0.3.0 took it over, and no process of 0.2.0 is left, because it was a rollback or because the supervisor was killed and replaced. Nothing records that history.
A file with two nodes is then refused when the new process inherits it, and the supervisor runs the old program again. A mount that has lost `syncfs` buffers no writes.
Two leftovers cannot be recognised, if they have lasted through both upgrades. A shared lock still counts as exclusive, which can give a needless `EIO` after the lock is lost.
A program that started under 01a14f72, the release before 0.2.0, is still unknown to meta.

## What was run

CI uses a stand-in that gives an old version. These ran once, with builds of the real releases. After each refusal the mount went on serving, and two descriptors of one file agreed.

| History of the mount | A remount to 0.4.0 |
|---|---|
| Begun by 0.2.0, served by 0.3.0 | Refused before the handover |
| Begun by 0.3.0, rolled back to 0.2.0 | Refused before the handover |
| Begun by 01a14f72 with a file open through two nodes, upgraded twice, supervisor killed | Refused after the handover, and 0.3.0 served again |
| Begun by 0.2.0, served by 0.3.0, supervisor killed | Accepted, as described above |

## What was deleted

- In the mount: all handling of a file's second node, and the fields that only older supervisors read.
- In the client and in `catena graft`: the fallbacks for requests that 0.2.0 does not know.
- In meta: the special cases for clients below format level 5, for a quota request that names no room, and for an older `catena trust`.
- In the package: `postrm`, which moved the mounts in a downgrade to 0.2.0.

We expected to delete more, and were wrong. Handles that must stop buffering also arise within one release. The mark of a mount that has lost `syncfs` now also keeps 0.3.0 from buffering after a rollback.
Meta's test for "an older client" was also true of a session that has not yet joined a new leader, so it stays, under that name.
