# Stores to a mapping were lost at SIGTERM, with no report

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** The mount got SIGTERM, made its buffered writes durable, and exited with success. Stores that had not been synced were
gone.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The mount unmounts and exits without making the kernel write its modified pages back.

**Fix.** Before its last flush, the mount refuses further page reads, and has the kernel write back and drop the pages of the files that are
open for writing. A later store gives `SIGBUS`.

**Test.** `test_sigterm_saves_the_stores_to_a_mapping` in `testing/regressions/test_write_guarantees.py`.
