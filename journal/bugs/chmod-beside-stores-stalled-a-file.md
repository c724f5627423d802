# A `chmod` beside stores to a mapping stalled the file for 20 s

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** One host stored to a mapping and called `msync`, a second wrote the file, and a third loaded from a mapping. The first and the third also kept calling `chmod`, `chown` or `utimes`.
With no fault, all calls on the file but `stat` stalled for 20 s, in 7 of 24 runs of 12 s. A build from before [`chmod` began to get a lease for pages](slow-stat-or-chmod-zeroed-a-later-write.md) stalled in none of 12.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The first host had a cached lease and asked for ownership. It missed the grant, as it does when a later reply or a recall overtakes one. So its drop [waited for other hosts to stop reading](read-after-munmap-misses-stores.md).
Meta took the host's own recalled ownership for a lease under which somebody could still read, and the recall waited for the drop. All three stalls that we logged showed this state.

**Fix.** Meta no longer counts the ownership of the host that asks. No other host has a lease beside it, and new readers queue behind that host's request to write back.

**Test.** `a_host_with_stores_does_not_wait_for_its_own_ownership_whose_grant_it_has_missed` in `crates/meta/src/volume/tests/leases.rs`. With the fix, the first case stalled in none of 32 runs.
