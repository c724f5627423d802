# A save whose last write was refused was published, if other bytes stood at its end

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** With only a quota. Two ranks wrote slices of one file, and the lower rank's last write gave `EDQUOT`, which it ignored. The rename succeeded, and published zeros. So did that of a file whose overwrite had been refused, with its old bytes.

**Found by.** Outside tests of the core and of the clients.

**Cause.** Meta kept only the end of a file's highest refused write, and took it for made good once the file reached that far and had that chunk.

**Fix.** Meta keeps each refused range (`meta/src/volume/refused_writes.rs`). A grant tells the client where those lie, and the client reports each write among them. A truncate ends only the ranges that it cuts off.

**Cost.** In such a file, writes return no sooner than they are buffered, and those among the refused bytes wait for meta. Stores to a mapping make no range good, nor do the writes of a host that has kept its lease since before the refusal. The rename then fails, until `sync FILE`.

**Test.** `test_a_refused_write_counts_until_its_own_bytes_are_written` in `testing/regressions/test_short_saves.py`.
