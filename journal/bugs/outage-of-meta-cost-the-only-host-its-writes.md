# An outage of meta cost a volume's only host its unsynced writes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** Only one host had used a volume, and it had unsynced writes. Meta was partitioned from all hosts for 13 s, while other hosts called `stat` on the file.
Afterwards they saw an empty file, and the writer's `fsync` gave `EIO`. The previous release does the same.
After a partition of over five minutes, up to three of six hosts lost their writes in that way, and after an hour every session would have ended.

**Found by.** An outside tester of the metadata service.

**Cause.** A leader that hears no host expires no session, but only if there are at least two, and for at most five minutes. Otherwise the first host to reach it took the others' files before they had reconnected.

**Fix.** If every session has expired, and one of them has a write lease or a lock, calls wait for 3 s after a host is next heard, or until those sessions have returned. A new leader does the same. No session ends until that time is over.
A tester who attacked this fix ended the outage just before the only session expired. So no session expires in the 3 s after a host is heard again, either. That tester also found [the same loss for shared files](writers-cut-off-together-lost-their-slices.md).
We kept the expiry itself, which lets most schedules go on after the death of a volume's last host.

**Cost.** If a volume's last host died while it was writing or had a lock, the next host's first calls wait for 3 s.
While no host uses the volume, the dead hosts' unlinked files keep their space, and a schedule whose tree they were writing keeps failing.

**Test.** `test_an_outage_of_meta_costs_a_volumes_only_host_nothing` in `testing/regressions/test_write_guarantees.py`, and
`once_all_sessions_have_expired_the_first_client_back_leaves_the_others_time_to_return` and the test after it, in `crates/meta/src/volume/tests/leases.rs`.
