# Relayed writes stopped for good when a chain's head changed

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A host reached meta, but no manager and no storage server. When one server died, the host could no longer flush, and other hosts' reads of its file waited until the partition ended.

**Found by.** An independent review of the clients.

**Cause.** The host named the head from its own chain table, which only a manager or a storage server could update. Meta refused to relay to any other head than the one it knew, and did not say why.

**Fix.** Meta answers a route with an old version as a replica does, with the newer chain. A host also asks meta in this way about a chain that it believes to have too few copies.

**Test.** `test_a_host_that_reaches_only_meta_learns_of_new_heads` in `testing/regressions/test_stalled_calls.py`.
