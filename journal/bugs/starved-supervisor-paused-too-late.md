# A supervisor that was short of cores paused a frozen mount's mappers too late

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** At a load of over 1,000, a mapping on a host with a frozen serving process gave old bytes after another host's synced write, in 3 of 73 runs.

**Found by.** The tests of paused mappers, run under overload.

**Cause.** The supervisor has about 1.5 s between its deadline and the end of the lease. Its threads had an ordinary priority, and the pause needs several of them to run in turn.

**Fix.** The threads that watch the deadline, pause processes and inflate sizes run under `SCHED_RR`. The drop itself can take many cores for seconds, so it only has a niceness of -15. If it is late, the pause covers it.

**The host's part.** A host can refuse that priority: without `CAP_SYS_NICE`, or in a control group with no real-time runtime (`user_check_sched_setscheduler` and `__sched_setscheduler` in `kernel/sched/syscalls.c`). The supervisor then logs a warning, and uses the niceness if it may.
A supervisor that gets no core for over a second, or whose code must first be paged in for that long, is the same to the kernel as [one that is frozen](mapping-stays-stale-on-a-cut-off-host.md).

**Test.** `test_a_supervisor_that_is_short_of_cores_pauses_in_time` in `testing/regressions/test_paused_mappers.py`. `test_the_kernel_keeps_a_mapping_usable_while_its_whole_mount_is_frozen` in `test_stale_mappings.py` pins the limit.
