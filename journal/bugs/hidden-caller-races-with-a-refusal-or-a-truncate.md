# A hidden caller can race with a refusal or a truncate

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Both races were found by reading. An `RWF_APPEND` can land at a remembered size, if a plain write at that offset is refused at the
same moment. `stat` can give an old size, if a hidden caller stalls in the kernel beside a truncate.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** A refusal clears its offset, so that the repeated write is accepted, and the mount cannot tell that write from the append. It also cannot
see when a hidden caller has left the kernel, and so assumes a time limit.

**Fix.** A write now rules its offset out only for requests with a higher number. That is enough, because [every write now holds the inode
lock](mmap-and-pwrite-deadlock.md) from choosing its offset until it is queued. The exception is an append that waits behind 256 other background requests,
which some kernels number only when it leaves that queue.

The kernel applies a truncate's reply when its caller next runs, and sends no request afterwards, so for a hidden caller the mount cannot tell when. It used to
assume that this had happened at once, and so never repeated a raise of [the remembered size](../remembered-size.md) that the truncate then undid. Now it relies on no raise
for a second after such a reply, unless a write has shown that the inode lock is free. Each `stat` until then raises the size again.

**What remains.** A caller that stalls for longer than that, or wakes between the raise and the end of the `stat`. Until the next raise, a late truncate can also
make a read [stop short](false-end-of-file-at-the-remembered-size.md).

**Test.** `a_write_at_an_old_size_does_not_clear_an_append_that_it_has_overtaken` and `a_raise_is_not_relied_on_until_a_hidden_caller_has_applied_its_truncate` in
`crates/mount/src/kernel/tests.rs`. `test_a_hidden_truncate_that_is_slow_to_wake_does_not_lower_the_remembered_size` in `testing/regressions/test_stale_kernel_state.py`
holds the caller up at the lowest priority behind busy processes, and is expected to fail.
