# Before Linux 6.6, every shared mapping fails with `ENODEV`

**Status:** kernel limit. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** `numpy.memmap` fails on Linux 5.10 and 6.1, even in its read-only mode.

**Found by.** A review of the code's assumptions about real hosts.

**Cause.** `fuse_file_mmap` refuses any mapping with `VM_MAYSHARE` of a file that was opened with `FOPEN_DIRECT_IO` (`fs/fuse/file.c:2521` in Debian's 6.1.197).
A read-only shared mapping has that flag too. The kernel sends no request for an `mmap`, so the mount must choose at `open`, before it can know of one.

Without `FOPEN_DIRECT_IO`, `read` on that descriptor would use the page cache. It could then mix two versions of a chunk, and return old bytes while the mount is frozen.
An error after the first page would become a short count, which looks like the end of the file, and that holds for snapshots too. So no mapping can be allowed safely.
`MAP_PRIVATE` works, and sees other hosts' writes in the pages to which the program has not stored.

Linux 6.6 to 6.8 allow such mappings, but cannot write their stores back unless they have commit `9511176bbaee`. A writable mount [probes for that](../../crates/mount/src/fuse/probe.rs), and
otherwise gives `ENODEV` too. The probe has run on Linux 6.1, 6.12 and 7.3, and on no kernel that lacks the commit. Its test uses a private mapping, which takes the same path there.

**Test.** `a_file_can_be_mapped_privately_on_any_kernel_and_shared_where_the_probe_says_so` in `crates/catena/tests/mount/kernels.rs`, which `make test-kernels` runs on Linux 6.1.
