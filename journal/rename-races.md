# Two winners of one rename

**Summary.** Two hosts that made the same rename could both be told that they had succeeded, so a job queue built on
`rename` ran some jobs twice. The kernel reports success by itself when both names lead to one FUSE node (its handle for
an inode). The mount now lets two names share a node only while they are hard links of each other. Unlike
[the first fix](races.md#what-it-found), that needs nothing from `/proc`, so it also works for containers and io_uring.
Through io_uring, 2 to 6 of 300 contested renames were won twice before, and none is now.

Second nodes have since been replaced by [one node for each file](one-node.md).

## The problem

The kernel looks up both names of a rename. If they lead to one node, it returns success and sends no request, as POSIX wants for hard links. If another
host makes the same move between the two lookups, they also lead to one node. [The first cure](races.md#what-it-found) read the caller's system call from
`/proc`. A review showed that callers in another PID namespace still won 30 of 1,000 renames twice. So did io_uring. The Python package had copied
the kernel's shortcut, and lost 227 of 1,000.

## Options

Only the last was built here. The reviewer had tried the second, and it passed the tests of that time.

| Option | Verdict |
|---|---|
| Answer the second lookup with `ESTALE`, so that the kernel starts again | The mount cannot tell which lookup is the rename's. Another thread can take the one refusal |
| A node for each (inode, parent, name) | Simple and safe. But every hard link gets its own page cache, so stores through two mappings on one host overwrite each other, and a file with many links is cached many times. A mapped file that another host renames is split in the same way |
| Have the kernel drop the old name before the new one is shown | That takes the directory's lock, which the lookup holds |
| **Names share a node only if they lead to the inode at one moment** | Chosen |

"At one moment" matters: separate lookups cannot tell two hard links from one file that is renamed back and forth. The client answers from its lease on the
inode's names, and asks meta when it has none. A file with one name needs no check. The Python package makes the same check when its lookups find one inode.

## What a second node means

| | |
|---|---|
| `st_ino`, link counts, reads and writes | Unaffected: the mount translates every node to its inode |
| Locks | Unaffected: they are kept by inode, in meta |
| The size that the kernel remembers | One for each node. The mount already allowed for that, since another host's `chmod` also makes a second node |
| Invalidation | `Nodes::all` gives every node of an inode, of any kind |
| This host's own renames | They keep the node. The kernel holds both directories' locks, so no other rename is between its lookups |
| A directory that another host renames | At first a new node, so `getcwd` inside it never recovered. Within one parent it now [keeps its node](moved-directories.md#a-rename-within-one-parent) |
| Mappings | See below |

## Keeping one set of pages

After another host renames a file that is mapped here, a lookup of the new name must give a new node, because a rename here may be between its lookups.
But the kernel attaches a new node to a name only under the directory's lock, which that rename would be holding. So an `OPEN` of the new node proves that
no such rename is left. If an older node has pages, the mount then gives it the name and answers `ESTALE`. The kernel repeats the `open`, and finds the old node.
It repeats a call only once, so no second `open` is sent back while the first is being repeated.

This does not help a file that has no pages yet when it is opened again. Sending back every `open` of a file that is merely open would cover that, but a file that another
host keeps renaming could then give `ESTALE` to programs that map nothing. Such a file keeps two nodes, and a `write` through one drops the pages of the other. [Semantics](../crates/mount/README.md#what-fuse-limits) lists what remains.

## Tests

`cargo test -p catena --test mount renames`. Our first io_uring test let two hosts run freely through a list of jobs, and it passed on the old code. The hosts now
start each job together, one of them a little later each time.
