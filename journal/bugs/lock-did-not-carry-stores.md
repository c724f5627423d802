# A lock did not carry its holder's stores, so SQLite in WAL mode lost committed rows

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Two hosts committed to one SQLite database in turn. After 30 s of quiet, committed rows vanished with no error.

**Found by.** An independent review with real programs.

**Cause.** Once its `-shm` file was 30 s old, both hosts had that file's pages under cached leases. A store stayed in its host's page until the kernel wrote it back,
so the next holder of the lock appended to the log from an old header.

**Fix.** Before a lock is dropped or weakened, [the stores to every file are published](../stores-across-hosts.md).

**Test.** `test_a_lock_carries_its_holders_stores_to_the_next_holder` and the three tests after it, in `testing/regressions/test_store_order.py`.
