# A write of over 16 MiB that extends a file can overwrite another host's append

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** One host wrote 40 MiB at 1 MiB of an empty file, while another appended a record and synced it. In either order of the two calls the record would survive. In 17 of 20 tries it was gone.

**Found by.** A check of recorded calls, on a lab.

**Cause.** Each step of a plain write publishes its own size. The record is placed at the end of one step, and the next step replaces it.

**Fix.** [Meta holds other hosts' appends back](../long-writes.md) from such a write's first step to its last. If that has lapsed, and the file has been extended from where a step ended,
the write returns a short count, and its descriptor then gives `EIO`.

**Cost.** An append waits for the write, or for 30 s if the writer's buffer does not arrive. After a meta failover, an append to a shared file waits until every session has rejoined or expired.
The write makes one more call to meta in the background, and one before its first step unless it owns the file. A meta server of release 0.2.0 holds nothing back.

**Test.** `test_an_append_beside_a_long_write_that_extends_the_file_survives` and the two tests after it, in `testing/regressions/test_split_outcomes.py`.
