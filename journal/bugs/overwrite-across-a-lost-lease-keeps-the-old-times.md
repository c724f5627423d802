# An overwrite that outlasts its lease keeps the old times

**Status:** open. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A host overwrote part of a file that other hosts were using, and was cut off from meta for 17 s in that call. The `write` then succeeded, and every host read the new bytes.
But `stat` gave the old modification time until the next write, so `make` or `rsync` would take the file for unchanged. No byte is lost.

**Found by.** The simulator of files from commit `3c45cc8b`, adapted to this release. It has not been shown on a mount.

**Cause.** The bytes reach the chain, and meta takes the host's mode away before it hears that the write has ended. It records no dropped writes, because the call has not returned, so [it leaves the times](dead-hosts-overwrite-keeps-the-old-times.md).
The host rejoins and sends `FinishWrite`, which succeeds and leaves them too.

**A possible fix.** Meta could set both times for a `FinishWrite` from a host that is no longer a writer.

**Test.** None yet, because only that simulator has shown it, and it is not merged.
