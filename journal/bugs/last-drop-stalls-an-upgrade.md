# The last drop of mapped pages made an upgrade stop all calls for a second

**Status:** fixed. **Kind:** broken promise. **Area:** hangs and stalls.

**How it showed.** In chaos, a handover stopped all calls for 1.06 s, and the longest took 1.7 s. The limit is 1 s.

**Found by.** `catena-test chaos`.

**Cause.** Once it has stopped serving, the old process drops the mapped pages. The kernel stops a drop at each page that is being read, so the mount splits the range until it has gone around
every such page. One page fault locks 32 pages, it takes about a millisecond to see that a drop has stopped, and the mount watched one drop at a time.

**Fix.** It watches 32 at a time. In nine upgrades under chaos the drop then took 0.14 s at most, and the longest call 0.56 s.
It also leaves out the files whose pages have all been dropped already, as a recall does. On a slower machine, upgrades [still miss the limit](some-stalls-exceed-their-targets.md).

**Test.** `drops_that_are_held_up_are_watched_at_the_same_time`, `only_the_nodes_that_may_have_pages_are_dropped` and `a_file_may_have_pages_from_a_page_read_until_the_end_of_their_drop`.
`test_an_upgrade_leaves_no_stale_page_and_loses_no_store` shows that the drop leaves out no more than it may.
To measure the stall, run `catena-test chaos DIR --overlap 1 --faults upgrade` with eight cores to spare. CI does not check that limit, because a busy machine adds as much as the bug did.
