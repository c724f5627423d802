# A mapping stays stale without limit on a host that is cut off, crashed or frozen

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Long after the host's lease had ended, and another host had overwritten and synced the file, a mapping still gave the old bytes.

**Cause.** There are three. The drop of a file's pages waits behind the write-back of a modified page. After a crash, the new serving process drops
pages only once it has reached the cluster. While the serving process is frozen, nothing watches its lease.

**Fix.** Not yet attempted. Drop around blocked write-backs, drop before connecting, and let the supervisor drop the pages of a frozen process. If the
whole host is frozen, a program can always load before any drop.

**Test.** `test_a_mapping_does_not_outlive_its_hosts_lease` in `testing/regressions/test_stale_kernel_state.py`.
