# Appends started again for ever while one server was out of reach

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A host that could not reach one storage server appended 16 MiB to a shared log on busy drives. The append never finished, and every host's `stat` and `fsync` of the log waited behind it. Small appends did the same if it was meta that could not reach the server.

**Found by.** An independent review of the write path.

**Cause.** The writer gave up a new chunk after a fixed time (3 s for a host, 5 s for meta) if any member of its chain did not answer pings, although the write was going well. Meta then cleared what had been written, and the next chain had the same member.

**Fix.** A write is moved only if another chain looks healthier. A host also doubles its limit each time, since another host may choose the next chain. A repair's fence, and its read of a frozen chunk, now wait for a slow chain as meta's writes do, instead of starting again after 5 s.

**Test.** `test_slow_appends_end_while_one_server_is_out_of_reach` in `testing/regressions/test_stalled_calls.py`.
