# Ambiguous writes and truncates

**Summary.** FUSE delivers an `RWF_APPEND` write as a plain write at the file size that the kernel has cached, and
follows a failed asynchronous write with a truncate to that size. We told these from ordinary calls by inspecting the
caller in `/proc`, and assumed an ordinary call when we could not. A mount in a container cannot inspect its callers,
and two such hosts lost 1,000 of 2,000 synced records. Now the mount tracks every size that the kernel may have used,
and refuses a request at such a size if it would destroy data; inspecting the caller can only lift the refusal. The
error is `EINTR`, which most runtimes retry by themselves. In one run, the same two hosts kept 2,000 of 2,000 records,
and two SQLite writers in containers saw no error.

## Before and after

Two mounts, each in its own PID namespace, on Linux 7.3. One run each on a busy machine, so the times show only that nothing became much slower.

| | Before | After |
|---|---|---|
| `pwritev2(RWF_APPEND)` from Python, 1,000 records from each host | 1,000 present | 2,000 present, no exception |
| A failed `io_submit` after `getxattr("security.capability")`, on a file of 8,192 synced bytes | 5 bytes left | 8,192 left |
| Each host writes 200 blocks of 100 kB with `pwrite`: as slices, and interleaved | 0.9 s, 1.3 s | 0.9 s, 0.9 s |
| SQLite, 60 transactions on each host | No error | No error |
| Lines that read `/proc` or act on it for writes and truncates, without tests | 651 (`aim`, `intent`, `asked`, `caller`) | 465 (`aim`, `truncate`, `asked`, `caller`) |

An ambiguous write now needs ownership of the file, so we also timed a C caller that never retries. Four confined mounts each wrote 48 blocks of 1 MiB into one
file and synced it. Old and new ran alternately, three times, on a busy machine, and every byte was checked. No call failed. More than four hosts were not tried.

| Seconds | Before | After |
|---|---|---|
| Slices of a file that was sized first | 1.05, 0.64, 0.74 | 0.75, 0.91, 0.88 |
| Slices of a growing file | 1.09, 0.83, 0.98 | 1.10, 1.04, 0.86 |
| Interleaved blocks of a growing file | 0.97, 0.69, 0.96 | 0.85, 1.00, 0.82 |

`make test-confined` runs the mount tests, races and chaos with such mounts.

## Options

Only the last was built. The others failed on paper, or in the reviewer's trial.

| Option | Verdict |
|---|---|
| Treat a hidden caller as unknown, and keep `EAGAIN` | The trial ended the loss, but SQLite got errors: it rewrites a page that starts where the file used to end |
| Decline `FUSE_ASYNC_DIO`, so that every caller waits and holds the kernel's lock | It would make the sizes easy to track, but limits `io_submit` to one read in flight |
| Forget an old size after two seconds, or once a descriptor has made plain writes (the earlier design) | Both are guesses, and each left a way to lose data |
| Forget old sizes at any later request that holds the kernel's lock | An asynchronous append can wait in the kernel's background queue while that request overtakes it |
| Keep counting `getxattr("security.capability")` as the sign of a real truncate | Any program can send that request |
| **Keep an old size until a request at that very offset has been answered, and refuse with `EINTR`** | Chosen. An ordinary writer is refused at most once for each such size, and only when it overwrites data that starts exactly there |

The refusal also gives the kernel the true size. So a repeated append arrives at a new offset, and whatever arrives at the old one is a plain write.
A repeated `ftruncate` is recognised in the same way. The kernel's size can only be raised, so when the file has shrunk we raise it by one byte.

`EINTR` says that nothing happened and that the call should be repeated, which is exactly the case. Programs do not expect `EAGAIN` from a regular file.
A C program that does not repeat after `EINTR` gets an error where it used to succeed, if it is hidden and overwrites another host's bytes at a former end of the file.

## What we missed at first

- The kernel cuts an asynchronous append of over 16 MiB into requests that are served in any order. The later ones are at no size that the file ever had.
  So a write far enough beyond a possible size is ambiguous too.
- We took all zeros for unwritten space. But a binary record may begin with eight zero bytes, and a hidden 4-byte append then replaced them. Meta now remembers where
  each file's highest gap ends. A file that has only been appended to has no gap, so no ambiguous write can replace any of its bytes. The offset is not stored: a new leader
  knows of no gaps, which can only cause a refusal.
- The check for zeros ran under a shared lease when the write lay inside the file. Two hosts could both find the zeros and both write. It now needs ownership.
- `open(O_TRUNC)` zeroes the kernel's size after our answer, which can be after another descriptor's writes. Our first version allowed for writes
  but not for a truncate in that interval. Races found it within 430 rounds: an `O_APPEND` write at offset 0 was taken for `RWF_NOAPPEND`, and failed.

## What remains

- At first an ambiguous write into a gap, or past the end, went to its offset. That misplaced appends, so it is
  [now refused once too](bugs/hidden-append-landed-in-the-wrong-place.md).
- A refusal clears the offset for the retry, though [no longer for requests sent before it](bugs/hidden-caller-races-with-a-refusal-or-a-truncate.md).
  A host's own ambiguous asynchronous writes during a long asynchronous append can clear the later parts of that append.
- Before Linux 6.13 a request holds 256 pages. We assume that each part of a cut write has at least 512 KiB, which a vector of hundreds of tiny segments can undercut.

## A deadlock with `execve`

It is real on Linux 6.x, by the source. We have only 7.3 to run, and 50 tries did not hang there.

1. A thread submits an asynchronous write inside the file, and calls `execve` without waiting.
2. `exec_mmap` takes `exec_update_lock` for writing and calls `mmput`, whose `exit_aio` waits for the write.
3. The mount, before it answers the write, reads `/proc/TID/syscall`. `lock_trace` waits for `exec_update_lock`.

Recent kernels release the old address space after they drop the lock, which fits what we saw on 7.3.

Now the thread that serves a request inspects only a caller that cannot leave the kernel: one in a truncate, or in a write beyond every size that the kernel has had.
(Since [a user hung the mount that way](bugs/users-memory-hung-the-mount.md), it reads only that caller's `syscall` file itself.)
Any other caller is inspected on a separate thread, which is abandoned after a second. The write is then ambiguous and is answered, which releases both.
The wait for a thread's progress in `GETATTR` read `/proc/TID/stat`, which takes the same lock. It now reads `status`, which does not.
