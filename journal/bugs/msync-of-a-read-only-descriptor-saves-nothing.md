# `msync` through a read-only descriptor does not save other hosts' writes

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One host had buffered a write. Another called `msync` on a mapping of a read-only descriptor, which succeeded. The first host died, and its write was gone.
`fsync` of that descriptor saves it.

**Found by.** The outside check of the promises.

**Cause.** Linux clears `VM_SHARED` in a mapping of a file that is not open for writing (`mm/mmap.c:412` in 6.12.124), and `msync` calls the file system only for mappings that have it (`mm/msync.c:93`).
No request comes.

**Fix.** None has been built. The mount cannot see the call. Other hosts would have to write through while any host has the file mapped. `mmap` sends no request either, so that would mean while any host has it open.

**Test.** `test_msync_through_a_read_only_descriptor_saves_another_hosts_write` in `testing/regressions/test_unsaved_writes.py` is expected to fail.
`test_the_kernel_ends_msync_of_a_read_only_descriptor_without_asking_the_mount` in `test_kernel_limits.py` shows that no request comes.
