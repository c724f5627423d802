# Two syncs of one descriptor and a crash could hide another host's dropped writes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** It was found by reading, and shown on the client library. On a mount the crash must come in the moment between a sync's end and its reply, which no test can choose.

**Found by.** A reading of the code; whose is not recorded.

**Cause.** A handle saved [the loss that it had reported](open-descriptor-missed-a-loss.md) when its next sync began. Another thread's sync could begin before the first had been answered.
If the serving process then died, its successor served the first sync again, and both succeeded.

**Fix.** The mount saves the loss after it has given the kernel the error.

**Test.** `a_sync_that_is_served_again_reports_its_loss_although_another_has_succeeded_meanwhile` in `crates/catena/tests/files/restarts.rs`.
