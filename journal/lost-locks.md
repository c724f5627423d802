# Lost locks and published stores

**Summary.** A host that returned from a partition could undo the work of its lock's next holder, and a dead host took with it the stores that its unlocks had published. SQLite lost committed rows in both journal modes.
A lost exclusive lock therefore stops the processes that have its descriptor, and an unlock makes stores durable. Shared memory that loses stores gives errors until its users have left.
Only the chosen design was built. The others were rejected by reasoning, and no cost has been measured.

## Who holds a lock

| Option | Why not |
|---|---|
| The whole host | One forgotten descriptor would stop every job on it. |
| The process that took the lock | In a shell's `flock 9`, that process exits at once. |
| Any process with the file open | That includes the next holder, if it is on the same host. |
| The opener and its descendants | Parents die, and children close what they inherit. |

The mount asks instead which descriptors the caller has. `/proc` shows their inodes but not their FUSE handles, so the mount borrows each with `pidfd_getfd`, and sends itself a lock test through it.
A caller that cannot be inspected counts as a holder. Nothing is inspected unless an exclusive lock has been lost, or its session has run out.

The check is in the client, after each wait for a lease and before each attempt at meta, because a call can wait through the whole partition.

A write-back names no process. So the stores to every file that a holder has mapped or open for writing are dropped. The first version took any process that it could not inspect for a holder of all files.
On a host with one such process, that dropped everybody's stores. Such a process counts only for the files that it opens or faults on.
A search that ran out of time [did the same](bugs/lost-lock-dropped-everyones-stores.md), so each process now has a budget of its own.

That rule failed a whole database for one sleeping process. A holder that has taken no page fault since the file's pages were dropped has stored nothing, so the file is spared until one does.
Two finer tests were rejected. The holder's page tables prove nothing, since the kernel clears them before a drop's write-back. And the mount sees no fault on a page that a neighbour has already read.

If the lock is in another volume, its session can run out while the data's goes on. The holder's stores then wait. So do other hosts that want the file, however long that takes.
Dropping the stores for such a host was tried first. A mere reader then destroyed a healthy holder's stores during an outage of the lock's volume, which the holder cannot tell from a partition.

## Stores

Making stores durable at an unlock looked sufficient, and is not. SQLite syncs its log, stores the index, unlocks, and ignores the unlock's result. If the partition falls in that unlock, the commit succeeds and the next writer overwrites it.
Waiting for all stores also let one stalled `msync` block every unlock on the host, so an unlock waits only for the files with a write-back since its lock was taken.
Having the kernel write back every owned file brought that stall back, through the unlock's own write-backs. So that is done only for the caller's files, which `/proc` shows.
LMDB's commits make no unlock at all. Errors alone are not sufficient either, since a counter under a lock file has no user left to get them. So there are three rules:

- An unlock makes stores durable, or gives `EIO`.
- A host refuses a file's locks and page reads while a descriptor that has lost stores to it keeps a lock on a part of it.
- Meta refuses a mapped file's locks if a host fails with both a shared and an exclusive lock on it, until all its users have left. It refuses those users exclusive locks on other files too, or SQLite's last connection would delete the log.

At first only an exclusive lock could end that state. An SQLite database with `mmap_size` met the same conditions, and since SQLite begins with a shared lock, nobody could lock it again.
Now a shared lock counts only if it covers a few bytes. And a wrong guess is harmless: once the locks have gone, only a descriptor that has looked for other users, and was refused, must begin with an exclusive lock.

A counter in a mapping still lost one or two increments in each of two runs with 12 faults. An unlock of a lock that had already been lost looked at no stores, and so succeeded although they were dropped. It now takes the same steps as any other unlock.

That left one lost increment in 36 faults. Fourteen busy counters, with each step timed, showed two more in two minutes of partitions, and none after deaths or crashes.
In both, a host that had lost the lock stored the same number as the rightful holder. The merge accepted any page that equalled the file's bytes, before it asked whether the stores were overtaken. It now asks that first.
The same load then still lost two. The late store had faulted, got the next holder's page, and so changed nothing in it. So every write-back that may be a former holder's now fails, whatever its bytes.

One wrong guess had been that crashes were the cause, and so an unlock after a crash counted every lost write as a store. That failed the unlocks of programs that map nothing. Now only files with pages count.

LMDB asks for an exclusive lock to learn whether it is the first user. If that fails for any reason, it takes a shared lock and trusts the memory. So it used old memory if the last user left between the two calls, or was dead and had yet to expire.
Meta therefore also refuses the locks if a file's only host loses its stores or its locks, and a blocking shared lock waits while all users are silent.
Refusing them whenever any user's host fails would stop SQLite's survivors, whose memory is intact. A rule in the client cannot tell when another host has rebuilt the file.
