# A slow raise of the remembered size could hide a smaller size that the kernel had learned since

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Only in a unit test. We could not make it happen on a mount.

**Found by.** The developer, by reading.

**Cause.** The mount keeps a lower bound on the kernel's remembered size. A thread raises the size, and then the bound, unless the bound has fallen meanwhile.
If another host shortened the file between the two steps, a `stat` or a short page read lowered the kernel's size again. The bound was still low, so it did not fall, and was then raised.
The next growth up to that bound would raise nothing. That gives [a false end of file](false-end-of-file-at-the-remembered-size.md), and a `chmod` then has the kernel [zero the new bytes](kernel-zeroed-another-hosts-later-write.md) in a mapping.

**Fix.** A raise also leaves the bound alone if a smaller size was reported while it was in progress.

**Cost.** Such a raise is repeated. Not measured.

**Test.** `no_order_of_calls_beside_another_hosts_growth_misleads_the_mount` in `crates/mount/src/kernel/size_model.rs`.
