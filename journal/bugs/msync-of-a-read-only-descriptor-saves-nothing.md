# `msync` through a read-only descriptor does not save other hosts' writes

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One host had buffered a write. Another called `msync` on a mapping of a read-only descriptor, which succeeded. The first host died, and its write was gone.
`fsync` of that descriptor saves it.

**Found by.** The outside check of the promises.

**Cause.** Linux clears `VM_SHARED` in a mapping of a file that is not open for writing, and `msync` calls the file system only for mappings that have it (`mm/msync.c`).
No request comes.

**Fix.** None has been built. The mount cannot see the call. Other hosts would have to write through while any host has the file mapped, as they do beside a writable descriptor.

**Test.** `test_msync_through_a_read_only_descriptor_saves_another_hosts_write` in `testing/regressions/test_unsaved_writes.py` is expected to fail.
