# After a meta failover, an append returned with one copy although another host had the file open for writing

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Two hosts have a file open for writing, so each append must survive the death of one machine. The first to rejoin a new leader could get an append lease.
Its large appends returned early too, and so did its small ones if it ran on the leader's machine. Its death would have lost them, which a sync would have reported.

**Found by.** A review of the code.

**Cause.** A new leader learns who has a file open only as each host rejoins. [An earlier fix](owner-buffered-before-a-writer-rejoined.md) allowed for that, but only for owners.

**Fix.** `Volume::policy`, which every permission to buffer asks, takes a host that has yet to rejoin for an appender. That covers range leases too.
The join of a writer whose session had expired recalls another host's append lease.

**Cost.** Until every host has rejoined, no append lease or range lease is granted on a file that is older than the leader's term. If a host dies together with the leader, that lasts for up to 11 s.

**Test.** `no_append_returns_with_one_copy_until_every_host_has_rejoined` and `the_join_of_another_writer_recalls_the_lease`, in `crates/meta/src/volume/tests/append_leases.rs`.
