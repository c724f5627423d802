# A write that was killed at a meta failover failed its host's other descriptors

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** Random calls on a shared file, some of them killed, ran while meta's leader was killed. Once, every descriptor of the file on one host gave `EIO`, although the host had been silent for only a second and had lost no write.

**Found by.** A test that made random calls while meta's leader was killed.

**Cause.** A killed write may still land, so its host gives the shared lease back and has the file fenced. It kept the lease in its own state until meta had answered. If the leader saved the release
and died, the host claimed the lease from the next one, and heard that it had been revoked.

**Fix.** The client ends the lease before it tells meta, as it does everywhere else. A leader that has missed the release fences the file anyway, because the lease is not claimed.

**Test.** `a_write_that_is_killed_at_a_failover_does_not_fail_its_hosts_other_descriptors` in `crates/catena/tests/files/late_changes.rs`.
