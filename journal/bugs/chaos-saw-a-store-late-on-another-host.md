# Chaos rejected a store that other hosts saw only after its `msync`

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** Chaos on confined mounts, with seed 700199, reported a stale read of `mappings/contested`, a second after an outage of all storage servers.
One host was in a store's `msync`, and loaded the new value. 38 ms later another host loaded the old one. The `msync` returned 0.45 s after that, and the other host's next load was right.

**Found by.** A run of `catena-test chaos` that failed.

**Cause.** The checker's. It took the first load of a value, on any host, as the time from which all hosts must see it. But [the semantics](../../crates/mount/README.md#writing-through-a-mapping) promise a store
to its own host at once, and to the others only after `msync`. The previous release promised the same.

The checker was nearly always satisfied, because a host reads the pages of a recently changed file as its [owner](../leased-pages.md#which-lease), and no other host then has any.
Once a file has been unchanged for 30 s, hosts share its pages, and FUSE tells the mount of no store. In that run the word's last store was 30 s old, as the faults had held up the next.

**Fix.** A host's load of its own store, before the `msync` returns, no longer says when the other hosts must see it. The checker still rejects all of these:

- Any host sees the old value after the `msync`, or after a second host has seen the new one.
- The storing host sees the old value after the new one.
- Two hosts see two stores in different orders.

**Test.** `other_hosts_may_miss_a_store_that_its_own_host_has_loaded_until_its_sync_ends` and `no_host_may_miss_a_store_that_is_synced_or_that_it_has_seen_or_that_has_left_its_host`
in `testing/chaos/src/workloads/overwrite.rs`. `agrees_with_an_exhaustive_search_for_mappings` in `testing/chaos/src/check/register.rs` compares the checker with the promise on random histories.
