# A save whose last write was refused was published, if other bytes stood at its end

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** With only a quota. Two ranks wrote slices of one file, and the lower rank's last write gave `EDQUOT`, which it ignored. The rename succeeded, and published zeros. So did that of a file whose overwrite had been refused, with its old bytes.

**Found by.** Outside tests of the core and of the clients.

**Cause.** Meta kept only the end of a file's highest refused write, and took it for made good once the file reached that far and had that chunk.

**Fix.** Meta keeps each refused range (`meta/src/volume/refused_writes.rs`). A grant tells the client where those lie, and the client reports each write among them once it is durable. Our first version reported it sooner, and an outside test then published a short file by killing the host in a synchronous write or after an append. Another took an append that returned early, and so had no offset, for a write at the start. Appends to such a file now wait. A truncate ends only the ranges that it cuts off.

**Cost.** In such a file, each write among the refused bytes is synced, and waits for meta. [Some ways of writing them go unnoticed](mended-save-still-counts-as-short.md).

**Test.** `test_a_refused_write_counts_until_its_own_bytes_are_written` in `testing/regressions/test_short_saves.py`. `test_a_refused_write_is_made_good_only_by_durable_bytes` covers the early report, and `test_appends_do_not_make_a_refused_header_good` the appends.
