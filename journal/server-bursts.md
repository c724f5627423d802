# A server at the start of a burst

**Summary.** When a checkpoint begins, a server that was idle gets dozens of chunks at once, and has neither space nor memory ready for them.
The changes here shorten what those writes wait for. They were made for waits that were seen at full size, and **they have not been measured there**.

## Space

With 3,000 mounts and 240 servers, the slowest 1% of writes waited 2 s for their space, while a drive stored a chunk in 20 ms.
A write that found no preallocated space allocated only its own 4 MiB. On ext4, `fallocate` takes the file's lock and waits for all its direct I/O. So each write
waited for the one before it to reach the device, and the drive's reads waited with them.

| Option | Verdict |
|---|---|
| Always allocate 64 MiB | A single write would take that much from a file system that other drives may share. On one machine it changed the training job's rate by -0.6%, with a standard error of 1.3 |
| Keep space ready on an idle drive | The same cost, all the time |
| **One allocation serves all the writes that are waiting, and the usual headroom** | Chosen. It takes nothing that the background thread would not take a moment later |

Twelve waiting writes now make one call, where they made up to twelve: `one_allocation_serves_all_the_writes_that_wait_for_it`. One call still takes at most 64 MiB, and a 64th of what is free.

## Memory

In such bursts a server's heartbeat was seen blocked in `mmap` for 0.8 s. One server's share of a checkpoint of 256 MiB made it map 45 buffers and start 107 threads.
Each buffer was first touched by `recv`. A fault inside a system call holds the lock of the process's memory map, for as long as the kernel takes to clear a huge page, and for longer if the thread is preempted.
Every `mmap` and every new thread waits for all such faults, and later faults wait for those. From Linux 6.4, a program's own store locks only its one mapping. So a server now stores to each page of a new buffer before it gives that to the kernel.

A C program with the same pattern had 64 threads, each of which mapped and filled two buffers, and an urgent thread that mapped a page every 2 ms. This is its longest wait, in four runs in turn, on a busy machine with Linux 7.3:

| | One core, ms | Four cores, ms |
|---|---|---|
| The kernel touches the pages first | 68, 50, 35, 149 | 80, 12, 13, 12 |
| **The program does** | 36, 0.1, 0.1, 0.0 | 48, 30, 8, 20 |

So it helps on one core, which is what those servers had, and shows no gain on four. A thread that is preempted inside `mmap` itself still holds the lock. The pages cost as much as before, and a recycled buffer is not touched.
Threads still start on demand and end after a second, with about five changes to the map each. We did not try to keep them.
