# `copy_file_range` was made twice, and undid another host's later write

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Another host saw the first bytes of a long copy, overwrote them and synced. The copying host then read its first page of the target. The copy's bytes came back.

**Found by.** Races of mappings against other calls, on a lab.

**Cause.** The mount answered `EOPNOTSUPP` after it had copied, to keep the kernel from discarding stores. The kernel then copied everything again.

**Fix.** The mount never answers `EOPNOTSUPP`, so the kernel repeats nothing. It keeps the kernel from [discarding stores](kernel-discards-a-store-after-a-copy-or-a-punch.md) with [a pause](../paused-mappers.md) instead.

Release 0.3.0 remembered each refused copy, and answered the kernel's writes without storing them again. But a signal ended the kernel's own copy with a short count, and the program's next call then wrote those bytes again. That code is gone.
So a copy that 0.3.0 has refused can still be made twice if the mount is upgraded while the kernel repeats it.

**Test.** `test_a_copy_is_made_once_although_its_target_gets_a_page` in `testing/regressions/test_calls_beside_mappings.py`, and `test_a_signal_does_not_make_a_copy_replace_a_later_write` in `test_paused_mappers.py`.
