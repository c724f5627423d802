# The loss of one of three racks stalls calls for 5 s, not 3

**Status:** open. **Kind:** broken promise. **Area:** other.

**How it showed.** With 12 servers in three failure domains, overwrites waited 5 s when one domain died.

**Cause.** The manager postpones evictions when over a quarter of the servers are silent, which one rack of three always is.

**Fix.** Not yet attempted. Do not postpone when all the silent servers are in one failure domain.

**Test.** `test_the_loss_of_one_of_three_racks_stalls_writes_for_three_seconds` in `testing/regressions/test_server_stalls.py`.
