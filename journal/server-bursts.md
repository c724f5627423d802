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
