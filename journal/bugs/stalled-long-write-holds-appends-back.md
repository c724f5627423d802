# A stalled long write held other hosts' appends back without limit

**Status:** fixed. **Kind:** hang or crash. **Area:** writes, locks and syncs.

**How it showed.** A write of 35 MiB extended a file from a buffer whose end was mapped from a stuck file system. Another host's append still waited after 60 s, where the limit is 30 s. This was never released.

**Found by.** Tests of the mount on Linux 6.1 and 6.12.

**Cause.** The limit on [holding appends back](../long-writes.md) ran only between a call's requests. When the mount itself copied the rest of a step from the caller, it waited with the hold in place.

**Fix.** That copy gives the hold up after 30 s, and goes on waiting (`mount/src/adapter/joined_writes.rs`). The write then resumes as it does after a remount, and ends early if a record may lie in its way.

**Cost.** None.

**Test.** `testing/regressions/test_stalled_long_writes.py`.
