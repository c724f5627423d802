# `FIONREAD` gives zero or less on a host that is cut off

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A file of 1,000 bytes did not change. From 7.5 s into a partition, `FIONREAD` gave 0 at position 0, and -10 at position 10.

**Found by.** An outside test of the mount.

**Cause.** The kernel answers with the low 32 bits of the inflated size, 2^62 (`mount/src/kernel/file.rs`), minus the position.

**Fix.** A size is inflated to 2^62 plus its own low 32 bits.

**Still open** while the serving process is frozen or dead. The supervisor then inflates, to exactly 2^62, because [its list](../../crates/mount/src/fuse/followed_nodes.rs) has no sizes and its entries have no room for one.
The sizes would need a table of their own, which the supervisor must ignore while the previous release serves, since that takes the inflated size for exact. This was not built.

**The kernel's limit.** `FIONREAD` misses what other hosts do to the size while this one is cut off. Linux answers it for a regular file from `i_size`, takes no lock and calls no file system (`do_vfs_ioctl` in `fs/ioctl.c`).
So the mount can neither delay nor fail it, and cannot know the new size. The test gets an answer while both of the mount's processes are frozen.

**Test.** `test_fionread_counts_an_unchanged_files_bytes_on_a_host_that_is_cut_off` in `testing/regressions/test_lowered_sizes.py`. `test_fionread_counts_an_unchanged_files_bytes_while_the_serving_process_is_frozen` is expected to fail.
