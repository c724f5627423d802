# After a crash or an upgrade, the mount can write to a reader's memory outside its buffers

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** With requests of 1 MiB, a `readv` of 2 MiB had got its first half. Another thread then pointed the call's vector at other memory, which Linux allows because it has copied the vector.
The serving process was replaced, and another host overwrote the file. The other memory got 1 MiB of the new bytes, and the read succeeded with half of each version.
Without the replacement the read is right. Release 0.2.0 does not have this bug.

**Found by.** A check of the promise that a mount [never modifies a caller](../../docs/security.md#what-is-trusted).

**Cause.** A successor that inherits a split read compares the bytes already served with the file. If they differ, `begin_reading` in `crates/mount/src/adapter/joined_reads.rs` replaces them through `/proc/PID/mem`.
It takes the addresses from the vector as it is by then, and not from the kernel's copy. Even with an unchanged vector, that write breaks the promise.

**Fix.** The recovery table keeps a hash of the addresses and lengths that the call had at its first part. A successor writes only if they are the same. Otherwise the read ends with the bytes that it already has.

**Cost.** One hash of the vector for each split call.

**Still open.** The mount cannot see the kernel's copy of the vector. So it still uses the wrong addresses if the program alters the vector before the first part is served, or if release 0.2.0 served that part, since it keeps no hash.
Never writing would end that, but an ordinary read that a takeover meets would then return a short count, which programs take for the end of the file.

**Test.** None for what is still open, which has not been reproduced. The fix has `test_a_read_fills_only_the_buffers_that_it_was_given` in `testing/regressions/test_costs_of_split_reads.py`.
