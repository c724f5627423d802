# `mmap` and `pwrite` of one file in two threads deadlock

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** One thread wrote from memory that was not resident, while another mapped the file. The process hung until SIGKILL.

**Cause.** It is a bug of the kernel's, which the mount opts into with `FOPEN_PARALLEL_DIRECT_WRITES`. `mmap` holds the memory map's lock and waits
for parallel writes, which need that lock to pin their buffers.

**Fix.** Not yet attempted. Do not set that flag. Overwrites of one file on one host then take turns.

**Test.** `test_one_thread_can_map_a_file_while_another_writes_it` in `testing/regressions/test_mount_hangs.py`.
