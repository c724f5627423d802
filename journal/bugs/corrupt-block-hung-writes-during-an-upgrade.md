# During an upgrade, one corrupt block hung a chunk's writes and the upgrade

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** An upgraded server rejoined a chain that still had a member of the previous release. The tail had a corrupt block in a chunk that the joiner lacked,
and that chunk was written. The write never returned, and the chain never became fully replicated, so the upgrade could not go on.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** It is [an earlier bug](corrupt-block-and-rejoin-blocked-a-chunk.md), whose fix needs the new release on both sides. The write waits for the joiner's copy, the copy waits for the tail's repair,
and a member of the previous release gives the tail its block only once the write has committed. The tail kept answering the joiner, which therefore never gave up.

**Fix.** A joiner gives up if it holds a write for a copy that has not come in 30 s, and the chain takes writes without it. The write then commits, and the next resync repairs the tail.

With `ad02260`, which is the previous release meant here, the write still stalled for those 30 s. This release does not talk to it. `01a14f72` gives a repair its blocks without waiting for any write.

**Cost.** A resync also starts again if one chunk that a write waits for takes 30 s to cross the network.

**Test.** `a_joiner_gives_up_if_the_tail_answers_but_never_sends_the_copy_that_a_write_waits_for` in `crates/chain/tests/scenarios/main.rs` covers the fix.
