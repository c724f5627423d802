# One node for each file

**Summary.** The mount gave a file a second FUSE node after another host's rename or `chmod`. That split the file's
pages, size and lock in the kernel, removed bind mounts, and turned one FIFO into two. Now every name of a file gets the
same node. A rename that has lost to another host is known by its thread's requests, and a new mode reaches the kernel
through a call of the mount's own. That call adds about 1.7 ms to the first permission check after another host's change.

## Renames

The kernel reports a rename as done if both names lead to one node, so [two hosts could win one rename](rename-races.md).
A rename's two lookups come from one thread with no `GETATTR` between them, which no other call does. What should the
second lookup get, if it finds the first one's inode and the names are not hard links?

| Answer | Verdict |
|---|---|
| `ESTALE` | Worked on a toy server. But the kernel repeats a call only once, so a rename that loses twice would fail |
| `ENOENT` | The kernel sends the rename, and meta decides. But `RENAME_EXCHANGE` would fail although both names always exist |
| **A stand-in: a node that nothing else uses** | Chosen. The kernel sends the rename, and drops the stand-in at the name's next lookup |

The record of each thread is in memory only. If the serving process is replaced between the two lookups, the successor sees a
lookup with no `GETATTR` before it. It then gives a stand-in if the node has had another name and `/proc` shows a rename.

## `CREATE` of an existing file

The kernel applies that reply without the file's lock, and checks no permission. So the mount answers `ESTALE`, and the
kernel starts again. If another host keeps adding and removing the name, the second attempt could meet the same race, and
the application would get the error. So the repeated lookup, if it finds nothing, returns the file that `CREATE` found.

We first used that file for one lookup only. The kernel can look a name up several times in one walk, and one run of the race in 18 still gave `ESTALE`.

The caller must be seen in an `open` with `O_CREAT`. Even so, the mount cannot prove that the lookup belongs to the same call. It would not if the kernel refused the repeated walk at a
directory, and the same thread reached the name within a second all the same. That takes two changes of the path and a removal of the name, all by
other hosts. The alternative was to answer the `CREATE` while a settle holds the file's lock. It was not built, because nothing
shows when the caller has applied the reply.

## Modes

The kernel sends `GETATTR` before each permission check, but ignores the reply if a write has ended meanwhile. The mount
now answers only once the kernel is known to have the present owners and mode.

| Way to give them | Verdict |
|---|---|
| A settle by `fchownat`, with `ESTALE` if the lock is not free | `mkdir`, `unlink` and `fsetxattr` hold that lock while they ask. `fsetxattr` is not repeated, so it would fail after every remote `chmod` |
| The mount's own `statx`, and a look at the result | Needs no lock, but writes defeat it, and a late reply to `SETATTR` can undo it |
| **`statx` first, then `fchownat`, until one works** | Chosen. After 30 s the request fails |

The first `fstat` after another host's `chmod` took a median of 2.5 ms, and 0.8 ms if the mode had not changed (100 calls each,
a development build on an overloaded machine). This host's own `chmod` needs no correction: its thread's next request shows that it was applied.

A wrong guess was that every second check in the mount could go. For a sticky directory's extended attributes the kernel checks
the owner *before* it asks for it, and an existing test caught that.

## Aliases from the previous release

A process that takes over from `01a14f72` can inherit two nodes of one file, both in use. Failing either would break open
files in an upgrade, and refusing the takeover would make upgrades fail at random. So both go on working, and lookups make no more.
