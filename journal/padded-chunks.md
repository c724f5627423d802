# Padded chunks

**Summary.** Meta counts a chunk as 4 MiB from its first byte on, and the drives count only what it holds. So 0.5 MiB of headers in a preallocated file of 512 MiB gave 511 MiB back to other files.
A client now fills a new chunk of a preallocated file with zeros, which makes the two counts agree.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Store the unwritten byte ranges in meta | Random writes make millions of ranges. Shared overwrites never reach meta, so their room would count twice for as long as the file exists. |
| Count the bytes written | Rewriting one header would use up the whole preallocation. |
| Have meta write the zeros when it creates a chunk | A late repeat of that write would erase a client's bytes. The whole file would also pass through meta's link. |
| Pad when the chunk is sent | The zeros would escape the write budget. 16,000 buffered headers would become 64 GB to send, while another host waits for the file. |
| **Pad in the write buffer** | Chosen. The zeros count against the budget and as unsent bytes, like any others. A sequential writer replaces them before they are sent. |

A padded buffer reaches the chunk's end from the start, which used to mean that it was due to be sent. It is now due only once a write has ended there.

## Result

After the same headers, and with the cluster full, all 512 MiB can be written. Those writes are overwrites, so they pass through [the margin](room.md): the whole test takes 27 s on a lab.
[The bug's file](bugs/small-write-ends-a-preallocation.md) lists the chunks that are not padded.
