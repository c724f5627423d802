# An overwrite that outlasts its lease keeps the old times

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host overwrote part of a file that other hosts were using, and was cut off from meta for 17 s in that call. The `write` then succeeded, and every host read the new bytes.
But `stat` gave the old modification time until the next write, so `make` or `rsync` would take the file for unchanged. No byte is lost.

**Found by.** The simulator of files from commit `3c45cc8b`, adapted to this release.

**Cause.** The bytes reach the chain, and meta takes the host's mode away before it hears that the write has ended. It records no dropped writes, because the call has not returned, so [it leaves the times](dead-hosts-overwrite-keeps-the-old-times.md).
The host rejoins and sends `FinishWrite`, which succeeds and leaves them too.

**Fix.** A write that finds its lease gone when `FinishWrite` returns sets the times as `utimes` does, before it returns (`client/src/write/shared.rs`).

Meta cannot do that within `FinishWrite`. Other hosts may have cached the times, so it must recall every lease, and the writer gives up none while its write is in progress.

**Cost.** One more call to meta, only after a lost lease.

**Test.** `test_an_overwrite_that_outlasts_its_lease_changes_the_files_times` in `testing/regressions/test_times_and_copies.py`.
