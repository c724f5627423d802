# A hidden caller can race with a refusal or a truncate

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Both races were found by reading. An `RWF_APPEND` can land at a remembered size, if a plain write at that offset is refused at the
same moment. `stat` can give an old size, if a hidden caller stalls in the kernel beside a truncate.

**Cause.** A refusal clears its offset, so that the repeated write is accepted, and the mount cannot tell that write from the append. It also cannot
see when a hidden caller has left the kernel, and so assumes a time limit.

**Fix.** A write now rules its offset out only for requests with a higher number. That is enough, because [every write now holds the inode
lock](mmap-and-pwrite-deadlock.md) from choosing its offset until it is queued. The exception is an append that waits behind 256 other background requests,
which some kernels number only when it leaves that queue.

The race with `stat` remains. The kernel applies a truncate's reply when its caller next runs, and sends no request afterwards, so only `/proc` can show that it
has. See [the remembered size](../remembered-size.md).

**Test.** None for what remains, because it needs a caller to be held between two steps inside the kernel, which a program cannot arrange. For the fix,
`a_write_at_an_old_size_does_not_clear_an_append_that_it_has_overtaken` in `crates/mount/src/kernel/tests.rs`.
