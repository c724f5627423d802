# A mount that keeps crashing while it is cut off piles up threads in its supervisor

**Status:** partly fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** A mount with mapped files was killed twice a second, and was cut off for 10.5 to 14 s at a time. Its supervisor had 12,600 threads, most of them waiting in the kernel to drop a page. The count had fallen to 9,800 half a minute later.
That many threads can use up a host's process IDs.

**Found by.** The developer, in a run of `catena-test races --faults reset,meta,manager,storage,expiry,crash,upgrade`.

**Cause.** After each crash, the supervisor drops the mapped pages. A drop that meets a page that is being read keeps its thread until that read has been answered, and a mount that is cut off answers none.
The limit of about 1,024 such threads applies to each crash, and not to all together.

**Fix.** The supervisor remembers each page for which one of its threads waits, and later drops go around it while `/proc` shows that thread still blocked (`mount/src/fuse/mapped_nodes.rs`).
With twelve pages being read, three more crashes used to take it from 140 threads to 278.

**Cost.** One look at `/proc` for each waiting thread, before each such drop.

**Still open** if hundreds of pages are being read at once. A drop then reaches its limit before it has narrowed its ranges down to single pages, so it remembers none.
One limit for all crashes would leave pages undropped once it is reached, and so allow stale reads.

**Test.** None for what is left, because it takes over a thousand blocked threads, and they could use up the process IDs of the tests that run beside them.
The fix has `test_crashes_during_an_outage_add_no_threads_to_the_supervisor` in `testing/regressions/test_repeated_crashes.py`.
