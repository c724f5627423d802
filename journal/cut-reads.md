# Cut reads

**Summary.** The kernel shortens an asynchronous read to the size that it remembers, and no request shows that it has. If the file grew meanwhile, the mount tried to end the read at the old size, and four bugs came from that guess.
It now refuses such a read with `EAGAIN`. The hard part is to refuse no read of a finished file, since that looks the same as a read that stalled while the file grew.
So the mount keeps, for each reader, the least size that the kernel can have had when it submitted its call, and looks at the readers' threads after a file has grown.

## The problem

`fuse_direct_IO` reads `i_size` once, and calls `iov_iter_truncate(iter, fuse_round_up(fc, i_size - offset))`. It then pins the buffer, which can take any time, and only then sends a request.
The rounding is a bit mask. With requests of 1 MiB it gives whole MiBs. By default its unit is 24 MiB, and files of 1, 9, 20, 25 and 40 MiB are cut at 24, 32, 24, 32 and 56 MiB.
A read that is filled to such a length ends where the file never did, and programs take a short count for the end of the file.

## Options

| Option | Result |
|---|---|
| End the read at the old size, as release 0.3.0 did | The mount knows neither the size that the kernel read nor the old bytes. It gave [a wrong length](bugs/asynchronous-read-ends-inside-a-record.md), [also after a truncate](bugs/submitted-read-ends-inside-a-record.md) or [a crash](bugs/cut-read-outlived-its-size-in-a-crash.md), and [new bytes with the old length](bugs/cut-read-mixes-new-bytes-with-an-old-length.md). |
| Always give the kernel a huge size | Tried in a toy server. Reads are right, but the position after an append is 2^62 + 1, and an append under `ulimit -f` gives `EFBIG`. |
| Decline `FUSE_ASYNC_DIO` | Tried. No read is cut, but one thread's reads of 4 MiB at depth 16 fell from 908-983 to 123-153 MiB/s, on twelve drives of 100 MiB/s. |
| Refuse, unless the size was large enough at the descriptor's `open` or the thread's `fstat` | Right, but it refuses finished files: each whole MiB that is read through a descriptor which is older than the data, and every such read after an upgrade. |
| Also trust a size once it is a second old | Rejected on paper. A page fault can take longer, and the answer would then be wrong. |
| **Refuse, unless the thread is known to have submitted the read after the size was large enough** | Chosen. |

## The rule

`kernel/least_sizes.rs` keeps the least size that the kernel has had since each of these: the handle's `open`, the thread's last extending write or `stat`, and the last *surveys*.
A survey (`split/surveys.rs`) lists the threads in the readers' process groups, and finds each asleep outside a submission, or sees it compute for 20 ms. It then drains the kernel's queue, and counts for later requests only.

A request is refused if all of these hold:

- Its call may be asynchronous.
- It is a whole number of MiB, or its handle has made a read that is long enough to be split. By default that takes 16 MiB.
- The file fills it, and does not end with it.
- It ends at or past its least size.

Surveys run only for a file that grows while it is open for reading, beyond 16 MiB. Before Linux 6.13 the limit is 1 MiB, and only readers with `O_DIRECT` count. They take at most a twentieth of a core.
If a reader has `O_DIRECT`, another host's write, and this host's `close` or `fsync`, wait for the survey, within the same share of their time.

## What can still be refused needlessly

- A read that races with the growth of its own bytes, as when a log is followed in asynchronous reads of whole MiBs.
- A read of the newest bytes through an older descriptor, before the survey. That is usually within 10 ms of the growth, and takes a reader without `O_DIRECT`, a writer that has neither synced nor closed, or surveys that have used up their share.
- The first such read through a descriptor that got `O_DIRECT` from `fcntl` before Linux 6.13, if the file has grown since its `open`.
- The first such read of a process that got its descriptor from another process group before the file grew.

In 150 s of the outside check's mix of split calls on small, growing files, 26 reads were refused. That mix and three others found no wrong length in 139,924 calls.

The refusal raises the size and runs a survey, so the repetition succeeds from any thread of the group, unless the file has outgrown it again.

## Wrong guesses

- **That only a cut read's last part matters.** By default, the second part of 24 MiB can meet the end of the file at once, while the first waits and is filled after the growth. The read then gives 16 MiB.
- **That the size which the next call will find shows growth.** The steps of a joined write leave that size alone, so no survey followed them. The highest possible size is used.

One assumption remains, which gathering the parts of a call makes too: a thread that has had 20 ms of processor time is no longer pinning the same request's pages.
