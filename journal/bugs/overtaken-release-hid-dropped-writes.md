# Other hosts were not told of dropped writes if a grant overtook the owner's release

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A review found it, and a test of meta showed it. Meta refuses an owner's last commit, as it does when the layout is too large, while another of the owner's threads
is asking for the lease. The owner drops its writes, and another host's `fsync` or rename of the file then succeeded. The owner's own calls failed, as they should.

**Found by.** A review; whose is not recorded.

**Cause.** The second grant made the release that reported the loss look out of date, so meta only fenced the file. The owner's next release was an ordinary one.

**Fix.** Meta records the dropped writes even if it does not take the lease back.

**Test.** `a_release_that_drops_writes_counts_even_if_a_grant_has_overtaken_it` in `crates/meta/src/volume/tests/syncs.rs`.
