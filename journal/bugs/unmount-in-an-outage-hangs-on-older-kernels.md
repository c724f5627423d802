# On older kernels, unmounting during an outage can hang the supervisor

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** It was found by reading. If a job was killed in a page fault during an outage, the supervisor's unmount waits until the chain
returns, and ignores a second signal.

**Cause.** A drop of pages holds a lock of the kernel's while it waits for a read-ahead, and the last unmount needs that lock. The supervisor unmounts
before it tells the serving process to stop, which would cancel the read.

**Fix.** Not yet attempted. Tell the serving process to stop first, or unmount on another thread.

**Test.** None can show it on the kernel that the tests run on: Linux 7.3 has made that wait killable, and these steps did not hang there.
