# A read that races the end of a doubt gives old bytes, and its host caches them

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** Jobs kept retrying files in doubt while the servers with the lost writes returned. Up to 4 of 60 files gave their old bytes, and some still did on that host 15 s later.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** `chunk-client/src/doubts.rs` asks for the verdict after the read. If the merge ends in between, "clear" covers bytes from before it.
Meta's recall skips the leases that it has granted since it noticed the doubt, so the cache keeps them.

**Fix.** A reader asks about the chain version that it read from, and reads again if the version changed meanwhile. Meta stores the version at which it heard of the merge, and answers `Outdated` for any earlier one.
A cached verdict covers no earlier version either. Partial writes follow the same rule. See [the design](../verdicts-and-chain-versions.md).

**Cost.** A read that overlaps a change of a rolled back chain is made twice. Both the host and meta must have been upgraded.

**Test.** `test_a_verdict_from_after_the_merge_does_not_clear_bytes_that_were_read_before_it` in `testing/regressions/test_ends_of_doubts.py`. The test forces the order by cutting the reader off from meta during the merge.
`no_leader_clears_a_read_from_before_a_merge` in `crates/meta/src/volume/tests/doubts.rs` covers a change of leader.
