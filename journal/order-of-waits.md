# The order of a mount's waits

**Summary.** The deadlocks of mapped files have had one shape: a call held something that a recall needs, and waited for a lease that comes only after that recall.
This page lists what a mount holds, in the order in which it is taken, and how each wait against that order is ended. No build checks the order, because half of these are the kernel's.

## The order

A call may wait for a later row while it holds an earlier one.

| | Resource | Held by |
|---|---|---|
| 1 | The kernel's inode lock | A synchronous write, a truncate, a punch, a copy, `lseek`, or the mount's own change of the remembered size |
| 2 | The kernel's stop on write-backs (`fuse_set_nowrite`) | A truncate, until it is answered |
| 3 | A page's lock, and a place in the kernel's queue | A page read, until it is answered |
| 4 | The turn at a range of bytes (`mount/src/kernel/page_reads.rs`) | A change, or a page read |
| 5 | A lease from meta, and so every recall ahead of it, this host's included | Any call |

A recall waits for the lease's *keepers*, which hold it until the kernel has zeroed a page. Then it waits for the drop of the pages, their write-backs, and the chains.
So it can need rows 2 and 3, and through a keeper's page read rows 4 and 5. Those are the waits against the order.

## How each of them ends

| Wait | What ends it |
|---|---|
| A recall, for a thread that has faulted on a page twice to get a core | It stops waiting [after 1 s](bugs/read-starved-by-recalls.md), and the thread faults again |
| A drop, for a page that is being read | The drop goes around it, and the read starts again |
| A drop, for a place in the kernel's queue | Waiting read-ahead is failed (`mount/src/kernel/lease_waits.rs`) |
| A drop, for a write-back that needs ownership | The write-back is answered first, and applied later |
| A drop, for a write-back that a truncate stops | The truncate needs no recall of its own host ([details](stores-across-hosts.md#truncates)) |
| A write-back, for a `read` that may fill its page | It [passes the read](bugs/stalled-asynchronous-read-is-refused.md) after 1 or 5 s |
| A keeper or a truncate, for the task that applies write-backs | An owner applies them itself |
| A keeper's page read, for meta | No keeper begins while a page read is asking, and none asks under a keeper |
| A truncate, for such a page read to stop asking | Meta [answers a recalled owner at once](bugs/truncate-held-up-other-hosts.md) |
| A keeper's page read, for a change's turn | It [passes the change](bugs/asynchronous-write-truncate-and-fault-deadlock.md), which drops the page again |
| A page read, for the inode lock, to correct the size | It lets go of its lease and its turn, and starts again |

## Tracing a hang

`gdb` could not attach to a mount that had a thread blocked in a drop. `/proc/PID/task/*/stack` gave the kernel's side.
A temporary signal handler that printed each thread's backtrace gave the mount's, and a print of meta's waiting calls closed the cycle.
