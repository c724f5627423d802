# After `catena accept`, a file whose lost bytes give `EIO` can be published

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A chain lost the writes of an open file, and the operator ran `catena accept --all`. The writer's `close` and `rename` then succeeded, although reads of the lost bytes gave `EIO`.

**Found by.** An independent test of [the fix for syncs in doubt](sync-succeeds-on-a-file-in-doubt.md), on a lab.

**Cause.** A sync asked only about open doubts, and `accept` ends them.

**Fix.** Meta records dropped writes for each accepted file that a host is still writing, and recalls its leases (`meta/src/volume/doubts.rs`). The writer's `fsync` and `close`, and any `rename` or `link`, then give `EIO` until a sync has reported the loss.
A file that nobody is writing is accepted as before.

**Cost.** Such a writer gets the error even if the chain has all its writes. Until then, hosts that have seen the rollback make one more call to meta for each sync.

**Test.** `test_accepting_a_file_does_not_hide_from_its_writer_that_writes_were_lost` in `testing/regressions/test_changes_in_doubt.py`.
