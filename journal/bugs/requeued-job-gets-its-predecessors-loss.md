# A requeued job's first sync reports lines that it has cut off

**Status:** fixed. **Kind:** broken promise. **Area:** writes, locks and syncs.

**How it showed.** A training job's host died. The requeued job cut its metrics back to their synced length and appended to them, and then died of `EIO`. A third attempt finished with the right weights.

**Found by.** An outside test of a training job's daily life.

**Cause.** Neither meta nor the client knew where an owner's lost appends lay, so only a truncation to zero ended the loss.

**Fix.** Meta stores the size that the owner had published with the loss (`Flaw::LostTailFrom`), and a truncation to that size or less ends it. Further lost appends can only lower that size, and a loss of any other kind voids it.
A mount that outlives the loss remembers it too. It now keeps the offset of the first unsynced append, also in its recovery table (`SavedTails`), and applies the same rule.

**Option that lost.** Recording the loss as the range from that size on needs no new field. But a file whose ranges have all ended counts as wholly rewritten, which would void the losses in its earlier bytes that other hosts report late.

**Cost.** A new kind of stored flaw at format level 8, and one more recovery record for a log while it has unsynced appends.
The place of the lost appends is not known in a log with several writers, or after a restore, so there the first sync still reports them. So does the first sync on a mount that saw the loss, if another host made the truncation.

**Test.** `test_a_log_that_has_been_cut_back_to_its_synced_length_can_be_synced` in `testing/regressions/test_needless_write_errors.py`, after a host's death, a crash and a pause.
`a_truncate_ends_a_loss_only_if_it_cuts_off_every_lost_byte` in `crates/meta/src/volume/tests/lapses.rs` and its like in `crates/client/src/handle/errors.rs` check that other losses remain.
