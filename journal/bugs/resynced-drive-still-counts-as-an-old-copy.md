# A drive that has been resynced can still count as an old copy

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** One drive lost flushed writes in a power cut, and was resynced. Later the servers lost power one by one, and all returned with every write.
Two files that were being overwritten then gave `EIO` on every host, and `fsck` listed them as in doubt. No byte was lost or wrong.

**Found by.** The outside check of the promises.

**Cause.** A chain's record did not say in which incarnation a former holder left. So `await_former_holders` took it for an old copy if its drive had ever been one.
If every replica that an unproven chain waits for is an old copy, `count_comparison` records a rollback, which nothing undoes.

**Fix.** From format level 5 on, the record has the drive incarnation of each former holder's membership. Earlier levels put no file in doubt.

**Test.** `a_former_holder_that_was_resynced_earlier_is_no_old_copy` in `crates/manager/src/planner/tests/outages.rs`, and the last in `testing/regressions/test_needless_errors.py`.
