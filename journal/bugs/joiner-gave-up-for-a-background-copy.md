# A joiner gave up when a write met a slow background copy

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** In a scenario test, a background copy had been on its way for 28 s when its chunk was written. The joiner gave up before the write had waited for 30 s, so the resync had to start again. This was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** A joiner [gives up a copy that keeps a write waiting](corrupt-block-hung-writes-during-an-upgrade.md), but it counted from its first request. A background copy gives way to clients, so on a busy drive it can take that long.

**Fix.** The count starts again when the first write waits for the copy.

**Test.** `a_joiner_does_not_give_up_for_the_time_that_a_copy_took_before_a_write_needed_it` in `crates/chain/tests/scenarios/main.rs`.
