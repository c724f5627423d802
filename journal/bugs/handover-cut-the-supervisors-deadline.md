# An append gave `EINTR` after an upgrade on a busy host

**Status:** fixed. **Kind:** needless error. **Area:** the kernel's cache.

**How it showed.** Chaos, with seeds 765269 and 570780 on overloaded cores. The supervisor inflated the remembered sizes half a second after the handover, and [an append that had read one](append-took-the-inflated-size.md) was refused.

**Found by.** Chaos.

**Cause.** A handover stops the old process's sessions. If that process lived until its next round of `inflate_if_cut_off`, it took them for expired, and moved the supervisor's deadline from the lease's end to half a second ahead. A successor may not put the deadline off until it has caught up.
We had first blamed the successor, by reading. Holding the old process at its last log line showed otherwise.

**Fix.** A process whose client has stopped leaves the deadline alone. A quick handover always did.

**Cost.** None.

**Test.** `test_a_slow_handover_inflates_no_size_while_the_hosts_lease_lasts` in `testing/regressions/test_sizes_without_a_serving_process.py`.
