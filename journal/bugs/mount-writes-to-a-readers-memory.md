# After a crash or an upgrade, the mount can write to a reader's memory outside its buffers

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** With requests of 1 MiB, a `readv` of 2 MiB had got its first half. Another thread then pointed the call's vector at other memory, which Linux allows because it has copied the vector.
The serving process was replaced, and another host overwrote the file. The other memory got 1 MiB of the new bytes, and the read succeeded with half of each version.
Without the replacement the read is right. Release 0.2.0 does not have this bug.

**Found by.** A check of the promise that a mount [never modifies a caller](../../docs/security.md#what-is-trusted).

**Cause.** A successor that inherits a split read compares the bytes already served with the file. If they differ, `begin_reading` in `crates/mount/src/adapter/joined_reads.rs` replaces them through `/proc/PID/mem`.
It takes the addresses from the vector as it is by then, and not from the kernel's copy. Even with an unchanged vector, that write breaks the promise.

**Fix.** The mount never writes through a vector. It writes only for `read` and `pread`, whose one address is in a register, and only the bytes of the call in progress.
Release 0.3.0 compared a hash of the vector with the one at the call's first part, which missed a vector that was altered before that part.

**Cost.** A split `readv` ends with the bytes that it already has, if a takeover and then an overwrite of the same chunk both fall between two of its parts. The mount fails the later part, and the kernel
returns the count of the earlier ones (`res > 0 ? res : err` in `fuse_direct_io`, `fs/fuse/file.c`). Never writing at all would do the same to `read`.

**Test.** `test_a_read_ignores_a_vector_that_was_altered_before_its_first_part` and `test_a_read_fills_only_the_buffers_that_it_was_given` in `testing/regressions/test_costs_of_split_reads.py`.
