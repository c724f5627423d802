# A directory that another host moved

**Summary.** Renaming a directory that another host had just moved failed with `ESTALE`, with no fault injected. The
kernel still had the directory under its old parent, and cannot correct that in the middle of a rename. So the mount now
presents a moved directory as a new FUSE node (the kernel's handle for an inode) with the same inode number. A
fault-injection run had 2 such errors in 268,986 calls before, and none in 257,832 after. The cost is that a process
inside the moved directory keeps its old `..` and `getcwd`. A directory that is renamed within one parent normally keeps
its node, and avoids that cost. Outside a rename, [a moved directory now keeps its node too](bugs/dot-dot-leads-to-the-old-parent.md).

**Problem.** `catena-test chaos` reported `ESTALE` on mounts that no fault had touched. It needs no fault: one host looks at `x/a`, another moves it to
`y/b`, and the first then renames `y/b` to `x/c`. The kernel allows a directory one parent. When a lookup finds it under another, the
kernel must take the file system's rename lock to move its record, and inside a rename it holds that lock already. Its one retry fails alike.

| Option | Why not |
|---|---|
| Tell the kernel to drop the old entry when its lease is recalled | It races with the next call, there may be no lease, and an entry that is in use stays |
| Drop the old entry during the lookup | That waits for the old parent's lock, which the rename may hold |
| A new generation for the same node | The kernel marks the old inode bad, and whoever has it open gets `EIO` |
| **A new node with the same inode number** | A process whose working directory was moved keeps the old `..` and `getcwd` |

The first three were ruled out by argument, not built. The price of the last is that the mount now counts the kernel's lookups of directories.

`catena-test chaos DIR --seconds 150 --seed 31 --on meta,mount,etcd --ignore-stalls`, 26 faults: 2 violations in 268,986 calls before, none in
257,832 after. `tests/mount/moved_directories.rs` has the case with no faults.

## A rename within one parent

The cure for [renames with two winners](rename-races.md) gave a directory a new node whenever another host renamed it. A process inside kept the old node, so its
`getcwd` never recovered. The kernel moves its record of a directory only if a lookup of the new name returns the *old* node. That is unsafe only when the lookup is the
second of a rename whose first found the same node.

| Option | Verdict |
|---|---|
| Show a new node, and give the name back to the old node once the parent's lock has been free | Not built. Processes that entered the new node meanwhile would lose their `getcwd` instead |
| Read the caller's system call from `/proc` | The earlier design. It cannot see io_uring or hidden callers |
| Trust a lookup that follows a `GETATTR` of the parent | Not built. The kernel's NFS server checks the parent's permissions between a rename's two lookups |
| **Record the threads that have found the directory, until each sends `GETATTR` for it** | Chosen |

Both lookups of a rename come from one thread, and it sends no `GETATTR` for the directory between them. `cd`, `stat` and every path through the directory do send one. A thread that is still on
record under another name gets a new node, as before. Threads outside the mount's PID namespace all have ID 0, so they stay on record, and `getcwd` does not recover for directories that they use.
