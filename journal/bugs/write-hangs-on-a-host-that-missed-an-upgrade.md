# A write hangs on a host that was cut off while an upgrade was finalised

**Status:** open. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** A host of release 0.4.0 was cut off for 7 s, while the upgrade was finalised. On its return, reads and listings gave `EIO`, as documented. But a `pwrite` to a file that another host also wrote had no answer in 60 s.
A write to a file of its own gave `EACCES`, and the log blamed the credentials. No byte was wrong.

**Found by.** An outside test of upgrades.

**Cause.** By reading: the host ends its session, but keeps its leases (`client/src/session/keep_alive.rs`). A drive refuses the write, and `fencing_failure` (`client/src/write/shared.rs`) waits for a release that nothing will make. This release has the same code.

**Fix.** None has been built. When a session ends for good, drop its leases, wake their waiters, and give every write the session's error. That cannot help the hosts of 0.4.0.

**Test.** `test_a_shared_write_ends_on_a_host_that_was_cut_off_while_the_upgrade_was_finalised` in `testing/regressions/test_outdated_hosts.py` is expected to fail.
