# A loader got `SIGBUS` from a finished file during an outage of meta

**Status:** fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** Beside an overloaded meta leader, 2 of 3,000 mounts logged that a page read failed "because a truncate waits for it", of a shard that nobody truncated.
On a lab, a host lost its lease across a failover, and meta stopped again just after it had returned. 31 of 32 loaders got `SIGBUS`. Release 0.3.0 lost none.

**Found by.** A run on 3,000 mounts, and then an independent test.

**Cause.** A new leader does not know which sizes the followers' kernels have, so a page read waits for them, through meta. The returning host meanwhile lowers the size that it had inflated, and the kernel makes that wait for the pages.
A page read that holds up an update for 15 s fails, since two hosts may be waiting for each other. The kernel repeats a fault's read only once, so 30 s without meta gave `SIGBUS`.

**Fix.** The 15 s count only while the host has joined a leader (`mount/src/adapter/sizes/page_reads.rs`). Such a load waits for meta. A leader that answers polls but lets a follower stay silent for 30 s can still make it fail.

**Test.** `test_a_loader_outlives_an_outage_that_begins_while_its_host_returns_from_a_failover` in `testing/regressions/test_control_outages.py`.
