# A reorder could fail a write that was to be relayed

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** It has not been seen on a cluster. The write would give `EIO`.

**Found by.** A review of the storage server.

**Cause.** The server reads whether it is the head before it locks the replica. If a new order of the members arrived in between, the replica refused the write as malformed, which clients do not retry.

**Fix.** The replica answers that it is unavailable, and the client tries again.

**Cost.** None.

**Test.** `a_write_that_reaches_a_member_which_is_not_the_head_can_be_retried` in `crates/chain/tests/scenarios/main.rs`.
