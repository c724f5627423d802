# A guest filled meta's memory with claims and notices

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** In tests of meta, one guest's session kept six million claims on inodes that did not exist, or as many notices, and was still not refused.
A session that held an unlinked file and acknowledged nothing gained a reminder every five seconds.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Only holds were counted against a credentials file. A join that is never finished keeps all its claims, and a notice stays until it is acknowledged.

**Fix.** Both count as holds, and the limit also covers the claims in a new session's first join. A session gets no reminder while it has a notice that it has not acknowledged.

**Cost.** A busy client may be reminded later of an unlinked file that it does not know it holds.

**Test.** The last three tests in `crates/meta/src/volume/tests/capacity.rs`, from `a_guest_cannot_fill_metas_memory_with_claims_on_inodes_that_do_not_exist` on.
