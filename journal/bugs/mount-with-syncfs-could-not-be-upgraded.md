# A mount that an earlier build had started with `--syncfs` could not be upgraded

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** `catena remount` failed with `syncfs cannot change while mounted`, although no setting had changed. The old process went on serving. This was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** When `--syncfs` became the default, its field was removed from the options that a serving process reports. The running supervisor still compared it, and took its absence for false.

**Fix.** The field is back, and is true if the flag was given.

**Test.** `the_messages_of_an_older_supervisor_are_still_understood_both_ways` in `crates/mount/src/supervisor/protocol.rs`.
