# Fork: give the child a second copy of the library

**Summary.** PyTorch's `DataLoader` forks its workers from a process whose other threads may be using Catena, so a child
inherits locks, sockets and a session that it cannot safely use. We first tried resetting all the global state that we
knew of, and a child hung in each of three stress runs. Now the child leaves the inherited library untouched, and loads
a second copy of it with fresh state. That design had no failure in 1,080 forks. It costs each child 5 MB, and 6 to
12 ms at its first call (five forks, on a busy machine).

**Problem.** A `DataLoader` forks its workers anew for every epoch, from a process whose other threads may be reading, or writing a checkpoint.
The child gets one thread, and a copy of everything else:

| Inherited | What it would do in the child |
|---|---|
| The runtime and the thread pools, without their threads | Wait for ever |
| Any lock, perhaps held | Wait for ever, now and then |
| The random numbers' state | Siblings draw the same client identity, and meta takes one's calls for the other's retries |
| The session, leases and dirty bytes | Two processes act as one host |
| Sockets | Garble the parent's streams; or, if only kept open, hide from a server that the parent has hung up |

## Options

The test forks children and grandchildren, which read and write, while six threads of the parent do the same:
`CATENA_FORK_ROUNDS=60 scripts/python -m pytest python/tests -k busy_threads`, which is 360 forks. Three runs each, side by side.

| Option | Result |
|---|---|
| Demand `spawn` | Not built: it breaks the programs that people have |
| A helper process does the I/O | Not built: that is a mount again, with its copy |
| Make a new client, and reset each static that we knew of: two pools of threads, the buffer pool, the random numbers (`73f1b83`) | **A child hung in every run**, in rounds 19, 7 and 5 |
| **Leave the inherited library alone, and load it again** | No failure in 1,080 forks |

Two of the hangs were on the lock of a pool of pipes, a static that had been added for other reasons in the same hour as our list was made. The third was on a
mutex that the child itself had made. We suspect `parking_lot`, whose waiters queue in one table for the whole process, which cannot be reset.
Either way, a list of statics is a rule that every later change and every dependency would have to know about. **It also nearly fooled us:** a gentler loop
of 300 forks passed with it.

So the child copies the library's 5 MB into a `memfd` and imports that. The dynamic loader sees a new file, and gives it new statics and new thread-local
storage. The old copy is told by `pthread_atfork`, before any Python code can run a finaliser, and from then on refuses calls and drops nothing.
A child that only reads now uses [the read proxy](read-proxy.md) and does not connect to the cluster. The copy costs a child 6-12 ms at its first call, beside 14-27 ms to connect and read (five forks, on a machine with a load of 110), and 5 MB.

## The rest

- **Sockets** are closed in the child at once. To find them without a list that could be half updated, each carries a mark in the kernel (`F_SETSIG`).
- **Open files** are opened again by inode, not by name, so a child reads what its parent opened even after a rename over it.
- **Inherited files refuse writes.** They could have worked, as another host's. But a text or gzip wrapper flushes when it is collected, and would write
  its parent's buffer a second time.
- **Workers end with `os._exit`,** which runs no handlers, and `Pool.__exit__` ends them with SIGTERM. After a child had read a file and left unannounced,
  truncating that file took **10.5 s**. With `os._exit` wrapped, it took **1 ms**. `multiprocessing`'s own finalisers would have spared us the wrapping, but they run before
  a worker's other threads have ended, and not at all after a bare `os.fork`. SIGTERM is caught only where it would have killed outright, and still does.
- **An ordinary exit** closes the clients from C's `atexit` and not Python's, which runs before finalisers have flushed the files that were left open.
