# `close` succeeded while another host's slice was unsaved

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Two hosts wrote slices of one file. After a barrier one closed it, and the other died. 30 MiB read as zeros, and no call had failed.

**Found by.** A review of the documented rules, and then an outside test.

**Cause.** `close` covered only its own host's writes and losses.

**Fix.** The `close` of a descriptor that has written or resized the file asks meta as `fsync` does, and clears nothing (`client/src/file.rs`). Another host's loss of a log's tail does not count, or every later `close` of that log would fail.
The chaos check now allows such a `close` to report another host's loss, on the same conditions as a sync.

**Cost.** A host that has the file to itself makes no further call. Any other makes one, which waits for the other hosts' slices.

**Test.** `test_a_close_saves_another_hosts_slice_or_fails` and `test_each_call_that_vouches_for_a_file_fails_after_each_kind_of_loss` in `testing/regressions/test_short_saves.py`.
