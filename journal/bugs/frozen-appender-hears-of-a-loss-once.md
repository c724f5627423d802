# An appender that is frozen through a failover hears once of a loss that did not happen

**Status:** open. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A host appended to a shared file and called `fdatasync`. Meta's leader was cut off, and the host was frozen for 14 s.
Its sync then gave `EIO`, and its `close` succeeded, although a sync that fails for a host's own writes should keep failing. No record was missing.

**Found by.** `catena-test chaos` on plain FUSE mounts, with seed 441890 at 659e3e29.

**Cause.** Probably the new leader assumed that the silent host had pending appends, and recorded dropped writes. The host knew its own appends to be durable, so it reported the loss as another host's. This has not been confirmed.

**Fix.** None yet. A client could keep such an error if its session has expired since its last append.

**Test.** None yet, because it has shown only once, under random faults.
