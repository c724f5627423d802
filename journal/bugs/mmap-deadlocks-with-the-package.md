# `mmap` on a mount deadlocks with the same process's Python client

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A process stored to a mapped file, read it with the package, stored again, and mapped it a second time. `mmap` took 10 s, the package's session expired, and its unsynced writes to another file failed with `EIO`. In a loop, 3 of 16 jobs hung for good, as did other hosts' reads of the file.

**Found by.** An independent reading of the code against the promises, and then a test on a lab.

**Cause.** By reading: `mmap` waits for a write-back while it holds the process's `mmap_lock`. The write-back waits for the package's read lease. To give that up, the package starts a thread or allocates, which needs the lock.

**Fix.** None has been built. Starting threads in advance would not do, since any allocation can need the lock. The write-back must not wait for a client in the process that it blocks.

**Test.** None yet: the set-up of a first attempt failed.
