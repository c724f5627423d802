# The write budgets deadlock after a head restarts

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A head restarted while the other two servers lost each other's packets for under a second. The writes in progress hung for ever,
and the status said "healthy".

**Found by.** An independent review of the drives and chains.

**Cause.** A write may wait only for the memory budget of a later hop. But a server that becomes the head keeps the memory that it took as a middle,
and forwards as the first hop. Two servers that do so wait for each other.

**Fix.** A replica remembers the hop whose budget holds each write, and forwards the write as a later hop, whatever its own place is by then.

**Test.** `test_writes_end_after_their_head_restarts_during_a_short_partition` in `testing/regressions/test_server_stalls.py`, and
`a_write_goes_on_as_a_later_hop_than_the_one_that_holds_it` in `crates/storage/src/replica/held_hops.rs`.
