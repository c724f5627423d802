# A mapping shows bytes that its own host's `read` has already seen punched

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One thread punched a hole. Before that call returned, a second thread on the same host read zeros there with `read`, and then loaded the old bytes through a mapping.
`catena-test races --faults reset,meta,manager,storage,kill` found it once, in round 35244501631031 of seed 8206.

**Cause.** Not confirmed. The history suggests that the file's pages are dropped only at the end of the punch, while reads already see it on the chain. A punch now ends with a commit, which lengthens that time.

**Fix.** Not yet attempted. Drop the pages before the punch is sent, and hold back page faults until it has landed.

**Test.** None that shows it reliably: it needs a load within the few milliseconds of a punch. `catena-test races --calls` with punches, reads and loads can find it.
