# Late parts of asynchronous calls

**Summary.** The mount [joins](split-calls.md) an asynchronous call by gathering its parts, which fails if the kernel's queue is full or the parts look like short calls. Chunks were then torn.
A write now stores only its whole chunks, and so makes room for its later parts. A read leaves a hash of what it was given, which its next part checks.
Short reads are gathered too, which on kernels before Linux 6.13 makes them slower.

## A full queue

The kernel holds 1,536 asynchronous requests, and a thread waits in `fuse_get_req` for room. With requests of 1 MiB, eight threads that each write 256 MiB fill it.

| Option | Verdict |
|---|---|
| Give `EAGAIN` | Rejected on paper: it would fail checkpoints, and reads of finished files. |
| Serve the parts up to one that ends with a chunk, as commit 3c45cc8b does | In an unaligned call no part does, so the call gave `EIO` after 30 s. |
| **Write up to the last whole chunk, even inside a part** | Chosen for writes. That part keeps its place, and leads the next ones. It waits for as long as other requests can make room, and gives `EIO` after 30 s only if the queue holds nothing but such waiting parts. That takes over 300 threads. |
| **Answer at once, and check the next part** | Chosen for reads (`split/seams.rs`). The next part fetches the chunk's earlier bytes again, and gets `EAGAIN` only if they have changed. It also replaces the `EIO` for a read whose pages were 30 s late. |

The first version tore chunks under load. Reading it showed two races, and the test went on failing until both were closed: a later part that overtook the next one made the call look complete, and a part that its leader
had given back went on before the parts after it had been given back too.

A separate read that begins where such a read ended looks like its next part, so it too can get `EAGAIN` beside an overwrite.

## Short reads

Before Linux 6.13 a request holds 256 pages, and each segment of a vector takes one. So any `O_DIRECT` read of 256 bytes can be a part. We looked for a way to spare the readers of a file that nobody is writing.

| Option | Why not |
|---|---|
| Serve each alone, and check the next one's earlier bytes if the file has changed since | A program that reads a block, has it overwritten, and reads the next block would get `EAGAIN`. Each read would also need a record for a successor. |
| Serve each alone, and hold the first writer back until the readers have finished submitting | A reader's page fault would hold up writers on every host, and a time limit could only end in an error for reads that were never split. |
| **Gather them, cheaply** | Chosen, so every such read pays. Files in snapshots do not. |

A `pread` whose arguments match needs no gathering. Other short reads need no inspection on another thread if their caller is seen outside a submission, and no round trip through the kernel's queue if that is empty.
As for writes, a thread that was last seen to compute, and is still running, is taken to have finished submitting.

`fio --direct=1 --bs=4k` read a file of 64 MiB for 1.5 s, on a lab with `--max-request-kib=1024`. The old and new development builds ran alternately, three times each, on three cores of a busy virtual machine.
The bytes were in memory, and were not checked. With the default requests of 16 MiB nothing changes.

| Reads per second | Before | After |
|---|--:|--:|
| `pread`, random | 3,167-3,994 | 2,827-4,046 |
| `read`, sequential | 18,430-21,152 | 6,862-8,070 |
| libaio, random, depth 1 | 4,205-4,596 | 2,831-3,239 |
| libaio, random, depth 16 | 15,617-17,447 | 6,635-8,139 |
| libaio, sequential, depth 16 | 42,223-48,944 | 14,287-14,822 |

The cost was not profiled. The likely cause is the check that no other thread has just been handed the next part, which reads `/proc` for each idle receiver.
