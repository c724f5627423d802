# Python: the mount's promises without the mount's copy

**Summary.** Many training jobs run in containers that may not mount a file system, and FUSE copies every byte twice on
the reading host. The Python package links the client library into the process, and receives data straight into the
caller's buffer, with the same consistency as the mount. In nine runs with drives in memory, batched reads reached a
median of 13.5 GiB/s against 5.6 through the mount, for 35 to 39% of the host's CPU per byte. The entry explains why its
files keep no buffer, how Ctrl-C interrupts a call, and how its permission checks are tested against the kernel's.
Loader processes now read through [a proxy on each host](read-proxy.md) by default, which costs one more copy.

**Problem.** Many training jobs run in containers that may not mount. And through FUSE every byte is copied twice on the reading host, from the socket to the
mount and from there to the reader, on cores that the data loader wants.

## Measured

`catena lab up /dev/shm/lab`, then `scripts/python --pytorch testing/measure/measure-python.py /dev/shm/lab reads --seconds 1`, and `save`. A quiet 32-core VM,
`11e797b`, drives in memory, every byte checked, the ways in turn. Nine runs each: least / **median** / most.

| Batches of 32 random reads of 1-8 MiB, 8 threads | Mount (`preadv`) | `read_into` | Share, run by run |
|---|---|---|---|
| GiB/s | 5.3 / **5.6** / 6.0 | 12.5 / **13.5** / 14.8 | |
| CPU-s for each GiB, on the reading host | 0.89 / **0.96** / 1.03 | 0.33 / **0.36** / 0.38 | 35-39% |
| The same, with the servers | 1.14 / **1.24** / 1.34 | 0.54 / **0.59** / 0.62 | 45-49% |

The aim was 70%. On our other, busy machine the mount was cheaper (0.67-0.69 and 0.85-0.87), and the shares were 51-53% and 60-62%.

| `torch.save` of 2 GiB, until closed | tmpfs | Mount | Package |
|---|---|---|---|
| GiB/s | 0.95 / **1.38** / 1.39 | 1.27 / **1.33** / 1.39 | 1.10 / **1.88** / 2.00 |
| Share of tmpfs, run by run | | 94-134% | 100-153% |

The aim was 80%. Three copies can beat tmpfs because `torch.save` is one thread, which checksums a tensor and then writes it: tmpfs makes that thread
allocate every page, while we copy into recycled memory and send from other threads. That takes idle cores. With a load of 126, the mount reached 66-98% and the package 47-161%.

## Decisions

**Files keep no buffer.** fsspec's file class caches blocks and holds writes back, and so would break "visible when `write` returns". The client already reads ahead and writes behind,
under leases, so each call goes straight to it. A write of 100 bytes takes 3.8 µs, and 18 through the mount.

**Calls run on the caller's thread.** The textbook way to stay open to Ctrl-C is to hand each call to another thread and poll for signals, but a hand-over to a Python
thread pool took 46 µs on the same busy machine. Running Python's handlers from inside the client's waits would deadlock the first one that saves a checkpoint. So for the length
of a call on the main thread, a C handler stands before Python's and raises the client's interrupt. It does so only if Python's is the default one: a handler that does not raise would need the
call to be resumed, and an interrupted write cannot be.

**Overlapping buffers are refused.** Checksums are verified where the bytes land, so two reads into one place would report a healthy replica as corrupt.

**The kernel is the oracle for permissions.** Paths, links and mode bits had to be written again, without a kernel above the client. A test makes 6,000 random calls as five users,
each through the package and through the mount, and compares the outcomes. It found two orders of checks that we had wrong: moving a directory into itself is `EINVAL` before it is `EPERM`, and
opening an unreadable directory is `EACCES` before it is `EISDIR`.

**Four of fsspec's defaults are replaced,** since they suit object stores: `mv` copies and deletes; `rm` follows a link to a directory and empties it; `exists` takes any error, even Ctrl-C,
for absence, which would restart a run from step 0; and `cat_ranges` is serial. One habit of object stores is kept: a write makes its directories. We began without, and 66 cases of fsspec's suite could not set up.

[Fork and exit](fork.md) have an entry of their own.
