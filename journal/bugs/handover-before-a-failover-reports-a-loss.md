# A handover just before a failover could report a loss that did not happen

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A mount handed over to its successor with all its writes durable. Meta's leader was cut off before it had saved that, and the next leader recorded dropped writes. A sync would then give `EIO` once.

**Found by.** [The simulator of files](../file-simulator.md), with seed 2391 at 63c0b890.

**Cause.** Meta stores that a writer may have appends which have returned and are not written. The writer's release takes that back, but is answered before it is saved.
A client that goes on tells the next leader that it has nothing pending. One that has handed over cannot, so the next leader assumed a loss.
The same happened to an ownership whose grant was lost in a failover, if the client handed over before it had answered the recall.

**Fix.** A client that may have written ends its handover with `SettleWrites`, which meta answers once it has saved that nothing is pending.
Waiting for each release would not do: an earlier release, as for a recall, may be unsaved too. A meta server of the previous release does not know the call, so the report remains possible until meta is upgraded.

**Test.** The simulator checks the stored state after each handover, and finds the planted bug `HandoverLeavesAppendsUnsettled`.
`a_writer_that_has_settled_its_appends_leaves_no_loss_to_the_next_leader` in `crates/meta/src/volume/tests/syncs.rs` shows the report without the call, and none with it.
