# Writers of a shared file that were cut off together lost their unsynced slices

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Three hosts wrote slices of one file, and were cut off for 14 s, as by the failure of a rack's switch. No other host used the file. All three `fsync`s gave `EIO`, and two slices had lost 2 MiB each.
An outage of meta of over five minutes did the same. So does the previous release.

**Found by.** A tester who attacked [the fix for an outage of meta](outage-of-meta-cost-the-only-host-its-writes.md).

**Cause.** When a writer's session expires, it loses its shared lease if another host is using the file, so that its late writes cannot overwrite that host's. Meta counted every holder that had not expired yet,
even one that had been silent just as long.

**Fix.** Only a holder that meta has heard in the last 2 s counts. If there is none, the expired writers keep their leases until 3 s after one is heard again, or until a host that was not among them asks for the file.
The first host back often has a request waiting for that file, which would take those leases. So its calls wait for the others too.
A tester who attacked this fix ended the cut after 10.1 to 10.4 s, so that one host was back just before the others expired. A holder that has just returned therefore does not count either.
The next tester showed that this holder's calls must then wait until the expired writers have returned or lost their leases. For a while they went on earlier, and a late write could replace synced bytes.

**Cost.** If one of the writers has died, the others' calls to meta wait for up to 6 s after their return. In that time, a write that was still in progress on a host that has yet to return can land after one of the first host back. The two calls overlap, so either order is valid. [A lock that would order them waits](frozen-host-redid-a-shared-write.md).

**Test.** `test_writers_of_slices_that_are_cut_off_together_keep_their_writes` in `testing/regressions/test_write_guarantees.py`, and
`shared_writers_that_fall_silent_together_lose_nothing_until_one_has_been_back_for_a_while` and the test after it, in `crates/meta/src/volume/tests/leases.rs`.
