# A meta leader that was cut off for five minutes took healthy hosts' leases

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts appended to eight logs while etcd, the managers and meta were cut off from all else for 310 s. Afterwards `write` and `close` gave `EIO` on 15 or 16 of the 16 descriptors.

**Found by.** An outside test of long partitions.

**Cause.** After 300 s, a leader that hears nobody lets every session expire. Calls then wait for those sessions to return, but meta's own work did not. An append that had stalled had tainted its file, and the repair took the expired writers' leases at once.
A large append that had returned could be dropped in the same way.

**Fix.** Whatever takes a lease, a lock or an append from an expired session asks one function, `has_forfeited`. Once every session has expired, it says no until 3 s after some client is heard again.

**Cost.** After all of a volume's hosts have died, the first write to a file that one of their mounts had cached can wait for up to 3 s.

**Test.** `no_client_loses_anything_because_the_leader_was_behind_or_cut_off` in `crates/meta/src/volume/tests/simulation/mod.rs`, with the planted bug `LeaseTakenDuringIsolation`.
