# A mapping stays stale on a cut-off host whose mount can start no thread

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had a file mapped, and was cut off while its serving process could start no thread. Another host overwrote and synced the file once the lease had ended.
Three seconds later the mapping still gave the old bytes. With threads to spare, the load waits.

**Found by.** Tests of mounts and servers under resource limits, on a lab. Threads were refused by giving them large stacks and lowering `RLIMIT_AS`.

**Cause.** This comes from reading. The drop of pages before a lease ends needs new threads: one of the `invalidation` pool (`client/src/read/invalidator.rs`) unless one is idle, and one in `try_to_drop` (`mount/src/kernel/page_reads.rs`).
Both wait until the system allows a thread, and the lease ends meanwhile. [The supervisor drops the pages](mapping-stays-stale-on-a-cut-off-host.md) only for a serving process that is frozen or dead.

**Fix.** None yet. The mount could keep threads for this drop, as `ThreadPool::reserve_threads` does, or have the supervisor make a drop that is late.

**Test.** `test_a_cut_off_hosts_pages_are_gone_although_its_mount_can_start_no_thread` in `testing/regressions/test_short_of_resources.py` is expected to fail. It passes if the drop gets the room of a thread that has just ended.
