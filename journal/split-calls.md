# Split calls

**Summary.** The kernel splits a long `read` or `write` into requests, and the mount served each alone. So chunks were torn and appends interleaved: above 16 MiB on any kernel,
and before Linux 6.13 above 1 MiB, or 256 segments. The mount now finds the whole call at its first request, and serves ahead of the kernel in steps that end where chunks do.
It copies a write's further bytes from the caller's memory. Since Linux 6.13 only requests of exactly 16 MiB cost a look at their caller, and on older kernels most requests do.

## The problem

With the limit of 256 pages, a review found 433 of 1,008 reads torn beside a `pwritev` of 1,024 segments, and 110 of 120 such appends broken.
No request says whether its call goes on (`fuse_direct_io` in `fs/fuse/file.c`). Each segment takes a page, so on those kernels any request of 256 bytes can be a part.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Own the file from the first part to the last, as appends did | The writers of one checkpoint's slices take turns, and each long read stops the writers. Another host waits for a caller's page faults, so the old code gave up after 5 s, and carried on. |
| Answer the early parts, hold their bytes, and write at the last | The kernel counts each answered part. If the write then fails, or the mount crashes, the call returns a count of bytes that were never written. A killed caller or a bad address leaves bytes that something must notice and apply. |
| Serve each part of a read alone, and correct the caller's buffer if the file has changed | It would cost nothing on files that do not change. But a mistake about which call a request belongs to would write into a program's memory. |
| The same, but end the read early | A short read looks like the end of the file. |
| **Serve ahead from the first part** | Each request that may be a part costs a look at `/proc`. |

Serving ahead needs no clean-up. An error reaches the call at its first part, a record that has been written ahead outlives its caller, and `process_vm_readv` stops at the same bad address as the kernel.
What passes from part to part is a few numbers, which fit in the recovery table. An append of over 16 MiB still owns the file, but only while one request is being served.

The parts of an asynchronous call all arrive unanswered, and its arguments may be gone. So the first part waits until the caller has finished submitting, and takes the others from the queue.

## What was easy to miss

- The kernel shortens a write for `RLIMIT_FSIZE`, so the call's length is not the write's.
- A call that ends early can be followed by one with the same arguments at the next offset. The thread's count of calls in `/proc/TID/task/TID/io` tells them apart.
- A short last part is received before the 16 MiB ahead of it have been copied. Its thread looks at the other receivers' slots, which have the headers by then.
- Later parts can hold all the memory for writes while they wait for the first. So parts are joined under a budget of their own.
- Asking for 4,097 pages left vectors split on new kernels too, and with 64 KiB pages it meant 257. The mount now asks for 2,048 more than 16 MiB fill.

## Cost

`testing/measure/split-calls`, on a virtual machine of 32 cores, with a lab in memory. One thread makes unaligned calls of 64 MiB, and reads from the host's cache.
The old and new code ran alternately, three times each. The second row imitates an older kernel with `--max-request-kib=1024` under `setarch --uname-2.6`, and the third with that option alone.

| Requests | | Write, MiB/s | Read, MiB/s | Read of 128 KiB, µs | Read of 4 KiB, µs |
|---|---|--:|--:|--:|--:|
| 16 MiB | Before | 642-890 | 1,823-2,820 | 100-137 | 100-123 |
| | After | 776-936 | 1,476-2,735 | 95-113 | 47-111 |
| 1 MiB, with the look on the request's own thread | Before | 514-581 | 1,575-2,477 | 123-133 | 80-105 |
| | After | 647-826 | 1,584-2,290 | 105-142 | 100-131 |
| 1 MiB, with the look on a new thread | Before | 454-572 | 2,170-2,269 | 102-128 | 62-135 |
| | After | 480-577 | 1,023-1,417 | 307-445 | 279-333 |

The runs are noisy, and only two differences stand out. Joined writes are faster than writes of 1 MiB. And a new thread for each look, which was expected to cost 40 µs, cost 200.
That thread was there because a caller in `execve` can block the look until its asynchronous request is answered. A read now looks on its own thread, and a watcher [ends that rare wait](bugs/execve-and-its-read-waited-for-each-other.md).
So the last row is left only for writes with `O_DIRECT`, and once for each long call. That change was not timed.
