# A fenced write landed after a power cut of the fence's only copy

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A host died with a write that only the head had staged. The tail [took the fence alone](fence-on-one-copy-let-late-writes-land.md), and another host read the file without that write.
The tail then lost power, and all three servers returned. In 4 of 64 runs the file now had the write, although nobody was writing it. 0.3.0 has the same code.

**Found by.** `test_a_write_that_only_dropped_heirs_have_does_not_land_after_the_fence`, which failed now and then.

**Cause.** A fence is durable once it is staged, and its commit is recorded later. So after a power cut an acknowledged fence can be an orphan, until the member has checked it and committed it again.
The comparison with a returning copy looked only at the committed fence. If the old head asked about its write first, the member took that write for one that its own drive had lost.

**Fix.** A staged fence counts too (`is_fenced_off` in `chain/src/source.rs`). The member had settled the file's writes before it staged the fence, so the commit adds nothing to what the fence proves.

**Test.** `a_fence_on_one_copy_holds_although_a_power_cut_has_lost_its_commit` in `crates/chain/tests/scenarios/main.rs` holds the member's drive still while the old head asks.
`ignoring_a_staged_fence_is_caught` runs it with the planted bug `StagedFenceIgnored`.
