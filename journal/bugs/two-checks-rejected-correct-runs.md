# Two checks rejected correct runs

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** `a_handshake_that_never_ends_holds_up_no_read` failed in CI on a busy machine, and in 2 of 150 runs on a starved core. `races --faults expiry` rejected an `EAGAIN` although no host had been told that it held the lock.

**Found by.** CI found the first, and a run of `catena-test races` the second.

**Cause.** Both were the test's.

- The first demands a hedge that wins. On a busy host, a hedge of a slow read could be the first request to reach the frozen server. The server was then known to be down, and no read ever waited for it.
- Meta had granted the lock to a host that was cut off before the answer arrived. That host's call failed with `EIO` when its lease ended, and races took a failed call for one that had never held the lock.

**Fix.** The first test adds another frozen server until a read has gone to one first. Races lets such a lock be held during its call, and demands that it is gone afterwards.

**Test.** The first passed 300 runs on a starved core. For the second, `a_lock_that_fails_with_its_hosts_lease_excludes_others_only_during_the_call` in `testing/races/src/check/tests.rs`.

A third test, `a_dead_hosts_unsynced_writes_fail_renames_and_links_until_a_sync_has_reported_them`, failed in 15 of 40 runs on two starved cores. It assumed that its writer died with a slice in its memory.
But meta recalls the range leases of a writer that has been alone for 2 s, and a client publishes by itself after 1 to 5 s. Now another host keeps writing the file, and each writer dies as soon as its writes have returned.
On two starved cores it passed 12 runs of 12, where the version before failed 3 of 4.

A fourth, `overwrites_see_no_error_when_a_file_system_fills_while_the_manager_is_frozen`, demanded that its load had ended a round by the end of the fault. That fault rightly holds up every write, and once began before any had ended.
The tests that use this load now wait for it to make progress, both before and after their fault.
