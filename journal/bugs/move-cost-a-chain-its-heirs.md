# Moving a chunk cost its chain the heirs

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** Two of a chain's servers were down while a file was being overwritten, and then the third's drive was destroyed. The two returned with every synced byte, but the chain
needed `catena trust`, and the file then gave `EIO`. No release had this bug.

**Found by.** The outside check of the promises.

**Cause.** The owner began to [move the chunk](../moved-chunks.md), and read it. Its own patch was still pending, so the only member had to drop its heirs and commit that patch before it could answer.

**Fix.** A move reads the last acknowledged version, which needs no commit. After a restart the member cannot tell whether its pending version was acknowledged, so it then treats the read as any other.

**Test.** `a_read_for_a_move_costs_no_heirs_but_never_skips_an_orphan` in `crates/chain/tests/scenarios/main.rs`, and `test_a_move_leaves_the_chain_able_to_outlive_its_last_member` in `testing/regressions/test_short_chains.py`.
