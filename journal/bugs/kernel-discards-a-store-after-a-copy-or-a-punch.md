# The kernel discards a store that is made just after a copy or a punch

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** On one host, a process stored to a page after the mount had answered another's `copy_file_range` or punch of that page, and before that caller had run again. The store was lost, although `msync` succeeded.

**Found by.** Races of mappings against other calls, on a lab.

**Cause.** When the caller runs, the kernel discards the copy's whole pages (`truncate_inode_pages_range`), or zeroes the punched range (`truncate_pagecache_range`). The mount lets the page be read before that.

**Fix.** The mount drops the call's pages before it answers, and records the call. If one of those pages is read before the caller has returned, the processes that could store to it are [paused](../paused-mappers.md) until then (`mount/src/adapter/discards.rs`).
A handover waits for that pause. After a crash during it, the file's next sync gives `EIO`.

An earlier fix was built for copies, and undone. The mount looked for a writable mapping of the target in `/proc/PID/maps`, and then left the copy to the kernel, whose writes discard nothing.
But those writes are not atomic. With a mapping that nobody touched, 3,196 of 3,254 reads on another host saw a torn chunk, where none had before. Nor did it help a punch, for which the kernel has no other way.

Holding the page read back does not help, because the caller then waits for that page, and the faulting thread gets it first. Failing the read gives `SIGBUS`.
The mount could keep such a page, as it does for reads into mappings, and fail the next sync. But its `splice` would be a third party to the same race, and a punch zeroes the evidence.

**The kernel's part.** In Linux 6.12.124 those calls are at `fs/fuse/file.c:3359` and `:3250`, and follow every successful answer. A local file system keeps faults out meanwhile with `filemap_invalidate_lock`.
FUSE takes that lock only for a punch under DAX (line 3197), and a comment in `__fuse_copy_file_range` admits the loss.

**Test.** `test_a_store_before_the_kernel_has_discarded_the_pages_of_a_call_is_kept` in `testing/regressions/test_paused_mappers.py` forces the race, and `test_a_crash_that_ends_a_pause_for_a_copy_loses_no_store_in_silence` adds a crash.
`test_a_store_just_after_a_copy_or_a_punch_is_kept` in `test_calls_beside_mappings.py` leaves it to the scheduler.
