# A user's mappings could fill the mount's memory

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A user mapped a local file with a path of 50 KB 8,000 times, and then read a file on the mount. The serving process grew by 392 MiB. Paths have no limit, so she could have had it killed for memory, with everyone's unsynced writes.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** An inspection read the caller's `/proc/PID/maps` whole, and each line there has a path. An inspection that has been given up goes on reading.

**Fix.** The file is read one line at a time. Only the first 16 KiB of a line are kept.
A first fix gave up at a longer line. The mount then missed that the buffer of that caller's `read` was in a mapping, and the bytes could be lost.

**Test.** `test_a_users_mappings_cost_the_mount_little_memory_when_it_inspects_her` in `testing/regressions/test_hostile_users.py`, and
`test_a_read_into_a_mapping_survives_although_its_caller_has_mapped_a_file_with_a_long_path` in `testing/regressions/test_mapped_stores.py`.
