# After its member restarted, writes to a chain on full drives waited instead of failing

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** A chain was [at one copy because its other drives had no room](chain-with-two-full-drives-never-resumes.md), and writes to it failed with
`ENOSPC`. After a restart of the member's process they waited without limit, and their files' readers with them.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Every takeover made the manager forget which full replicas it had compared. It compares them again only if the new member is unproven.

**Fix.** The comparisons stay if a member that has provably lost nothing takes over.

**Test.** `holders_that_have_no_room_are_compared_all_the_same_and_again_after_the_next_outage` in `crates/manager/src/planner/tests/outages.rs`.
