# A mount that keeps crashing while it is cut off piles up threads in its supervisor

**Status:** open. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** A mount with mapped files was killed twice a second, and was cut off for 10.5 to 14 s at a time. Its supervisor had 12,600 threads, most of them waiting in the kernel to drop a page. The count had fallen to 9,800 half a minute later.
That many threads can use up a host's process IDs.

**Found by.** The developer, in a run of `catena-test races --faults reset,meta,manager,storage,expiry,crash,upgrade`.

**Cause.** By reading: after each crash, the supervisor drops the mapped pages. A drop that meets a page that is being read keeps its thread until that read has been answered, and a mount that is cut off answers none.
The limit of about 1,024 such threads applies to each crash, and not to all together.

**No fix has been built.** One limit for all crashes would leave pages undropped once it is reached, and so allow stale reads. The supervisor would have to remember which pages its threads already wait for.

**Test.** None, because it takes over a thousand blocked threads to pass the limit, and they could use up the process IDs of the tests that run beside them.
