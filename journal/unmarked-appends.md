# Unmarked appends

**Summary.** FUSE does not pass on the `RWF_APPEND` flag, so such an append reaches the mount as a plain write at the
file size that the kernel last saw. Through `io_submit` or io_uring, it silently overwrote other hosts' records. This
design read the flag from the caller's memory, and refused the write with `EAGAIN` if the request was gone and data
would be overwritten. In one run of each kind of submission, with 1,280 appends from two mounts, none was lost, and 30
were refused in the worst case. Callers that the mount could not inspect, such as those in containers, could still
overwrite data. [Ambiguous writes and truncates](ambiguous-writes.md) has since replaced this design and closed those
cases.

**Problem.** `RWF_APPEND` is a flag of one call. In the kernel (read in 6.12's source, run on 6.18) `generic_write_checks` turns it into an offset, the size
that the kernel last saw, and `fuse_write_flags` passes on the descriptor's flags and the two sync flags, but not this one. So it arrives as the very request that
`pwrite` at that offset would send, and both are in use: one appends to a shared log, the other writes its slice of a shared file. For `pwritev2`
[we read the flag from `/proc`](fuse-adapter.md#the-kernels-stale-size). Through `io_submit` or io_uring it overwrote other hosts' records without a word:
`Theirs ours again!` came out as `T ours!`, four zeros, and ` again`.

## Options

| Option | Verdict |
|---|---|
| Make the kernel aim again, by answering `EAGAIN` or a short count | io_uring retries only what it first tried on the caller's thread, which takes `O_DIRECT`. `io_submit` never does |
| Hold the kernel's size at an absurd value, so that appends stand out | `stat` would stay right, as it returns our answer. But `lseek` to the end, mappings and the position after an append all use the kernel's size |
| Refuse every asynchronous write at a stale size | Breaks hosts that write slices of one file with libaio, on their first write |
| Refuse only where the bytes had been appended | If every host appends this way, none is known to have |
| **Read the caller's request; refuse only if it is gone and the write would destroy something** | Chosen |

It rests on two lines of `fuse_direct_IO`. A write that grows the file is never asynchronous, and an append grows it as far as the kernel knows (but [see below](#a-wrong-proof)). So the
caller is still inside `io_submit`, with its control blocks in place. A ring's entries are mapped in the caller, and `/proc/PID/mem` can read them. An entry that has the
flag, the request's length and all its bytes makes it an append, unless another without the flag explains it too.

An entry is free for reuse once submitted, so a program with more requests in flight than entries leaves no trace. Then the offset decides. If the kernel cannot have had
that size, it is no append. Otherwise the write goes ahead if it replaces only zeros, owning the file if it passes the end, so that no append can slip in. If not, it fails with
`EAGAIN`, and the mount raises the kernel's size, so that a second try is no longer ambiguous.

Four threads on two mounts, 320 records each, all with `RWF_APPEND` (one run, a loop around the tests' helpers):

| | Acknowledged | `EAGAIN` | Lost |
|---|---|---|---|
| `io_submit`, with and without `O_DIRECT` | 1,280 | 0 | 0 |
| io_uring, 1 or 32 in flight on rings of 8 or 32, with and without | 1,280 | 0 | 0 |
| 8 in flight on a ring of 4, `O_DIRECT` | 1,280 | 0 | 0 |
| The same, buffered | 1,250 | 30 | 0 |

Four `fio` processes on four mounts, each writing and verifying its own unaligned slice of one growing file with 16 in flight, met no error: libaio or
io_uring, direct or not.

## A wrong proof

"An append always keeps its caller waiting" was wrong, and the independent check lost two records to it, once in 175,000 appends. The kernel reads its size twice: to aim,
and to decide whether the write grows the file. A `stat` takes no lock, and can raise the size in between. The append is then let go like any overwrite, and its control block is gone.

| Option | Verdict |
|---|---|
| Decline `FUSE_ASYNC_DIO`, so that every caller waits | It closes this for good, and makes every queue depth 1, for reads too |
| Doubt every asynchronous write at a size that was just passed | Refuses hosts that extend a file and rewrite its recent blocks |
| **The same, unless the descriptor has so far made only plain writes** | Chosen. Nearly all of an appender's writes are seen, so it is soon known for one |

The doubt lasts two seconds, and ends as above: in place over zeros, else `EAGAIN`. A ring's entry is still there to be read, so it gets the right answer.
That check's load (five threads in `stat`, seven appending, three mounts, 90 s) let one append go in each run: before, two records of 218,684 were damaged; after, that append
got `EAGAIN` and none of 201,648 was. Through io_uring all 204,271 landed.

## What stays open

A caller in another process namespace arrives as process 0, and one that the mount may not trace shows nothing. Its flagged write and its plain `pwrite` are then the same
in every byte that reaches us, and in every lock that the kernel takes. Refusing both would fail plain writes from every container whenever two hosts
extend a file, which is promised to work. So that append can still overwrite. A 32-bit caller has other numbers and layouts, which we do not read.
So can an append that is let go, if it is its descriptor's first after plain writes, or takes over two seconds to reach us. The cure is one line in `fuse_write_flags`.

`RWF_NOAPPEND` inside the file is truly asynchronous, so its caller may be gone. It was appended at first, and [is now refused once](bugs/noappend-write-is-appended.md).
