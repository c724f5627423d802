# The mount took a wait for its own memory map for a wait for a page

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** On an overloaded machine, a valid asynchronous write gave `EINTR` in one of 135 runs of `so_does_an_asynchronous_one_while_a_plain_write_at_the_same_size_stays_in_place`.
With other processes holding the lock on the mount's memory map, 3 to 14 in 100 such writes did. Starving the mount's threads alone showed nothing.

**Found by.** A test that failed on a busy machine.

**Cause.** The kernel can wait for a page after it has raised [the remembered size](../remembered-size.md), so the mount stops waiting for the raising thread once `/proc` shows it blocked.
A thread that waits for the memory map looks the same. The mount then let the inode lock go without ruling out the old size, so a write there was [ambiguous](valid-calls-fail-with-no-fault.md).
By the code, it could also answer an announcement before the size had been raised at all.

**Fix.** The thread counts as blocked only if the kernel function in which it sleeps is one that waits for a page. Any other wait is given a second.

**Test.** `test_a_raise_waits_for_the_mounts_own_memory_map` in `testing/regressions/test_stale_kernel_state.py`.
