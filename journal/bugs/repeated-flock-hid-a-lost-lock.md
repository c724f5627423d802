# A holder that asked for its `flock` lock again did not learn that it had lost it

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A process on a partitioned host called `flock` for the lock that it already had, which on Linux changes nothing. Another host took the lock, and updated the file.
After the partition the call succeeded, and the process overwrote that update with no error.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A conversion may drop the old lock, so the client forgot an `flock` lock as soon as its holder asked again. It then did not claim the lock when it rejoined, and meta had no loss to report.

**Fix.** A holder first asks without waiting, for which meta drops nothing. The client forgets the old lock only if that fails and the caller will wait.

**Cost.** A conversion that has to wait makes one more call to meta.

**Test.** `test_a_holder_that_asks_for_its_flock_again_still_learns_that_it_has_lost_it` in `testing/regressions/test_write_guarantees.py`.
