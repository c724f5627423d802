# The loss of one of three racks stalls calls for 5 s, not 3

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** With 12 servers in three failure domains, overwrites waited 5 s when one domain died.

**Found by.** An independent review of the control plane.

**Cause.** The manager postpones evictions when over a quarter of the servers are silent, which one rack of three always is.

**Fix.** Evictions are not postponed when all the silent servers are in one failure domain.

**Cost.** A rack that is cut off for 2 to 5 s now leaves its chains, and must catch up when it returns.

**Test.** `one_of_three_failure_domains_is_evicted_as_soon_as_one_server_would_be` in `crates/manager/src/planner/tests/failures.rs`, and
`test_the_loss_of_one_of_three_racks_stalls_writes_for_three_seconds` in `testing/regressions/test_server_stalls.py`.
