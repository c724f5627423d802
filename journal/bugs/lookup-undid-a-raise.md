# A lookup undid a raise of the size, and synced appends and stores were lost

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Another host appended to an open log, and a process on this host looked its name up at that moment. An `RWF_APPEND` write then replaced the other host's synced record, and a store into that record was lost although `msync` succeeded.

**Found by.** The outside check of the promises, on busy cores.

**Cause.** A lookup's answer has the size that the mount believes the kernel to have, and was voided only if that was uncertain. Between the kernel's taking a raise and the mount's recording it, the old size counted as certain. The kernel went back to it.

**Fix.** Every such answer is voided while a raise is in progress.

**Cost.** None measured.

**Test.** `test_a_lookup_does_not_undo_a_raise` in `testing/regressions/test_every_read_agrees.py`.
