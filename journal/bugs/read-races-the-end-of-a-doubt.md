# A read that races the end of a doubt gives old bytes, and its host caches them

**Status:** open. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** Jobs kept retrying files in doubt while the servers with the lost writes returned. Up to 4 of 60 files gave their old bytes, and some still did on that host 15 s later.

**Found by.** Tests of the recovery commands, on a lab.

**Cause.** `check_read` in `chunk-client/src/doubts.rs` asks for the verdict after the read. If the merge ends in between, "clear" covers bytes from before it.
Meta's recall skips the leases that it has granted since it noticed the doubt, so the cache keeps them.

**Fix.** None has been built. Have a verdict name the chain version that it holds for, and read again if the read was of an earlier one.

**Test.** `test_a_verdict_from_after_the_merge_does_not_clear_bytes_that_were_read_before_it` in `testing/regressions/test_ends_of_doubts.py` is expected to fail, though not in every run. The test forces the order by cutting the reader off from meta during the merge.
