# Some hangs were seen once, and never traced

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Crash recovery hung once on Linux 6.18 while a page was being both read and dropped. On an overloaded machine, a mapped read was unfinished after 103 s, and another took 60 s beside writers.
Six mounts that each paused a debugged process of 2,000 threads took 55 to 128 s over it, and other programs on that machine could not start or end meanwhile.
In chaos with seed 204928, at a load of 500, the supervisor took 16 s to see that a killed serving process had ended, 7 s of them while it searched for processes to pause. The host's lease ran out, so its lock passed on and its holder got `EIO`.

**Found by.** Chaos, the tests on other kernels, and the outside check of the promises.

**Cause.** Unknown. The reads may have been starved: a page can be dropped before its faulting thread has run. They may also have met [late grants](late-grants-starved-a-mapped-read.md), which no longer starve a read.
The pauses may have been slow because a process that cannot be traced gets `SIGSTOP` on every thread at every poll, from a thread of real-time priority. By reading, two mounts' supervisors can also hold each other.

**Fix.** None has been built. After a repeated fault, let the drop wait for the thread.

**Test.** None, because the reads have not repeated on demand, and the pauses would stall every other test.
