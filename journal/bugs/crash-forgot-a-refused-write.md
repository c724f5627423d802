# A remount or a crash forgot a refused last write, and the short save was published

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A write gave `EDQUOT`. Before the descriptor was closed, the mount was upgraded, or its serving process was killed. The `close` and another host's rename succeeded.

**Found by.** An outside test of the core.

**Cause.** The refusal was only in the serving process's memory until the `close`.

**Fix.** It has a record in the recovery table (`SavedRefusal`), until meta knows of it or the program goes on.

**Cost.** A host that dies before the `close` still tells nobody, but its job has then not finished either.

**Test.** `test_a_refused_write_counts_after_a_crash_before_its_close` in `testing/regressions/test_short_saves.py`.
