# A user's mappings could fill the mount's memory

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** A user mapped a local file with a path of 50 KB 8,000 times, and then read a file on the mount. The serving process grew by 392 MiB. Paths have no limit, so she could have had it killed for memory, with everyone's unsynced writes.

**Cause.** An inspection read the caller's `/proc/PID/maps` whole, and each line there has a path. An inspection that has been given up goes on reading.

**Fix.** The file is read one line at a time. A caller that has a line of over 16 KiB counts as one that cannot be inspected.

**Test.** `test_a_users_mappings_cost_the_mount_little_memory_when_it_inspects_her` in `testing/regressions/test_hostile_users.py`.
