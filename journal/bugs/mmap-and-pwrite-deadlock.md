# `mmap` and `pwrite` of one file in two threads deadlock

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** One thread wrote from memory that was not resident, while another mapped the file. The process hung until SIGKILL.

**Found by.** An independent review of the mount.

**Cause.** It is a bug of the kernel's, which the mount opted into with `FOPEN_PARALLEL_DIRECT_WRITES`. `mmap` holds the memory map's lock and waits
for parallel writes, which need that lock to pin their buffers.

**Fix.** The mount does not set that flag.

**Cost.** Synchronous overwrites of one file on one host take turns, as appends and extending writes already did. So a write that waits, for example for
a chain, holds up the host's other writes to that file. Asynchronous overwrites still run side by side.

**Test.** `test_one_thread_can_map_a_file_while_another_writes_it` in `testing/regressions/test_mount_hangs.py`.
