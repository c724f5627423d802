# A returning host's old store replaced another host's synced write

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** One host stored to a mapping under a lock, unlocked, and was cut off, frozen or crashed. Another took the lock, wrote there and synced.
When the first returned, the file had its older bytes again, in 36 files of 36. No call gave an error.

**Found by.** An independent review of mappings under faults.

**Cause.** A write-back whose lease had ended was merged like one that had merely raced with another host's stores. Where both had changed the same bytes, the write-back won.
Comparing bytes cannot settle it either: the later write may have put back what the page held before. Ownership protected a recently changed file, but not across a crash.

**Fix.** [Meta says at each join](../stores-across-hosts.md) whether anyone may have written since the mount's last lease. If so, its stores are dropped, and the next sync fails.
After a crash or a `catena remount`, other hosts wait for the stores instead. Two hosts' different stores to one word now always fail the second write-back.

**Test.** `test_a_returning_hosts_store_replaces_no_later_write` and `test_a_store_never_replaces_another_hosts_later_synced_store_in_silence` in `testing/regressions/test_store_order.py`.
