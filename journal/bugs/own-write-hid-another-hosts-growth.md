# A follower's own write kept it from raising the remembered size

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Three hosts wrote slices of one file. After one host's write had returned, another's [remembered size](../remembered-size.md) was still below its end, so an asynchronous read there found the end of the file.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** That host had just answered a write of its own, which ended further on, and so raised nothing. But the kernel counts a write only when its caller next gets a core.

**Fix.** If a [follower](../followed-sizes.md) has written the file and believes that its kernel has the announced size, it looks at the kernel's size, and raises it if need be. Looking needs root.
That fix was incomplete, since it looked only once: [a write that was answered during a raise called it off](own-write-called-off-a-raise.md). That is fixed too.

**Cost.** A thread and a request for each such announcement.

**Test.** `test_reading_reaches_another_hosts_write_while_a_later_one_of_this_host_waits_for_a_core` in `testing/regressions/test_stale_kernel_state.py`.
