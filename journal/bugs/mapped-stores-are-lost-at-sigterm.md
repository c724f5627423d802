# Stores to a mapping are lost at SIGTERM, with no report

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** The mount got SIGTERM, made its buffered writes durable, and exited with success. Stores that had not been synced were gone.

**Cause.** The mount unmounts and exits without making the kernel write its modified pages back.

**Fix.** Not yet attempted. Write the pages back first, as an upgrade does.

**Test.** `test_sigterm_saves_the_stores_to_a_mapping` in `testing/regressions/test_write_guarantees.py`.
