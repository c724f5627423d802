# Threads that kept syncing a file starved its writer

**Status:** fixed. **Kind:** hang or crash. **Area:** writes, locks and syncs.

**How it showed.** Four threads of one client called `fsync` in a loop, and a fifth took over 8 s for 20 writes of one byte. This came with [an owner's request before it buffers](unused-grant-counted-as-lost-writes.md), and was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** From the moment of that request, a sync committed in order to take it back, although nothing had been written. The commit made the answer void, so the write asked again.

**Fix.** While a write is asking, a sync commits only if there are changes.

**Test.** `a_sync_with_nothing_to_save_commits_nothing_while_a_write_asks_meta` in `crates/catena/tests/files/syncs.rs`.
