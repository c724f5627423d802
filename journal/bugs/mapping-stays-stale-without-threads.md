# A mapping stays stale on a cut-off host whose mount can start no thread

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had a file mapped, and was cut off while its serving process could start no thread. Another host overwrote and synced the file once the lease had ended.
Three seconds later the mapping still gave the old bytes. With threads to spare, the load waits.

**Found by.** Tests of mounts and servers under resource limits, on a lab. Threads were refused by giving them large stacks and lowering `RLIMIT_AS`.

**Cause.** This comes from reading. The drop of pages before a lease ends needs new threads: one of the `invalidation` pool (`client/src/read/invalidator.rs`) unless one is idle, and one in `try_to_drop` (`mount/src/kernel/page_reads.rs`).
Both wait until the system allows a thread, and the lease ends meanwhile. [The supervisor drops the pages](mapping-stays-stale-on-a-cut-off-host.md) only for a serving process that is frozen or dead.

**Fix.** Both steps run in pools that keep threads from the mount's start: two for invalidations, and four for their attempts.

That was not enough. A drop that the kernel holds up keeps its thread. So while no thread can be started, two such files, or four attempts that page reads have stopped, delay the drops of other files past the lease. Such a mount was also seen to stall another host's write, which was not traced.
One file is enough. With four processes loading from a mapping of 24 MiB, some of its pages stayed stale in 4 runs of 26. None did in three runs without those readers, or in three with threads to spare.

So the users of a file whose drop is late are now [paused](../paused-mappers.md) until it ends. The search for them has threads from the start too, and a process for which no tracer can be started gets `SIGSTOP`.

**Cost.** Ten idle threads in the serving process, and four in the supervisor.

**Test.** `test_a_cut_off_host_gives_no_old_bytes_while_the_kernel_holds_its_drops_up` in `testing/regressions/test_paused_mappers.py` forces it. There are also
`test_a_busy_mapping_is_dropped_although_its_cut_off_mount_can_start_no_thread` in `testing/regressions/test_busy_mapping_without_threads.py`,
and `test_a_cut_off_hosts_pages_are_gone_although_its_mount_can_start_no_thread` in `testing/regressions/test_short_of_resources.py`.
