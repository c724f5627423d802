# `close` and `syncfs` succeeded after the writer's own chunks had been destroyed

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A job had written a checkpoint and kept it open. One of its chains was destroyed and abandoned. `syncfs` and `close` succeeded, and reads gave `EIO`.

**Found by.** A review of the design, and an outside test of the Python package.

**Cause.** Both calls told meta to ignore every chunk that was known to be lost, so that a damaged log could be appended to. That included the chunks which the caller had just written.

**Fix.** They ask what `fsync` asks (`client/src/doubts.rs`).

**Cost.** A writer's `close` of a file with an older loss gives `EIO` too, although its own writes are stored. While a volume has a lost file, each writer's `close` there takes a call to meta.

**Test.** `test_a_close_and_a_syncfs_fail_if_the_writers_own_chunks_have_been_destroyed` in `testing/regressions/test_closes_after_losses.py`.
