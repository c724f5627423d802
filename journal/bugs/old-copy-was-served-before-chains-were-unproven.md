# After a power cut, meta served an old copy of etcd before the chains were found unproven

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd lost its last change in a power cut. Six of eight storage servers returned within a second of each other, and the two
[witnesses of that change](old-copy-of-etcd-was-served.md) stayed down. Meta did not wait for them, and led the volume without the change.

**Cause.** Meta waited only once a chain was unproven, or while most servers were silent. The manager decides on a chain 2 s after the last of its holders
has returned, and meta could ask before that.

**Fix.** For its first 15 s, meta also counts the silent servers that are still members of a chain, because the manager has yet to decide on them.

**Cost.** If no meta server leads and two storage servers have just died, a new one waits until they are evicted, or for 15 s if they cannot be.

**A gap in the first fix.** On a busy machine, `test_meta_waits_after_a_power_cut_for_the_drives_that_may_know_of_the_last_write` failed once: meta stopped waiting 4 ms after the manager had declared the two servers dead.
By the logs and the code, they had then left their chains, and the status did not yet list those as unproven. So while any chain is unavailable in those 15 s, meta now counts every silent server.
A meta server that starts with no leader, beside an unavailable chain and two servers that died long ago, therefore waits 15 s. No test can choose that moment.

**Test.** `test_meta_waits_for_two_late_servers_of_many_before_their_chains_are_found_unproven` in `testing/regressions/test_old_stores.py`.
