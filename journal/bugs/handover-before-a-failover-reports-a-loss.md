# A remount just before a failover can report a loss that did not happen

**Status:** open. **Kind:** needless error. **Area:** writes, locks and syncs.

**How it showed.** A mount handed over to its successor with all its appends durable, while the store still said that it might have more. If meta's leader fails at that moment, the next one records dropped writes, and a sync of the file gives `EIO` once. No byte is lost.

**Found by.** The simulator of files from commit `3c45cc8b`, adapted to this release.

**Cause.** Meta stores that a writer may have appends which have returned and are not written. The writer's release takes that back, but is answered before it is saved.
A client that goes on tells the next leader that it has nothing pending. One that has handed over cannot, so the next leader assumes a loss.

**A possible fix.** In commit `3c45cc8b`, a client that may have written ends its handover with a call that meta answers once it has saved that nothing is pending. A remount then waits for meta even if it has nothing left to write.

**Test.** None yet, because only that simulator has shown it, and it is not merged.
