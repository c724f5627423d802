# After a power cut, a chain with two full drives never serves again

**Status:** open. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** The power failed while the head had staged a write that the two full drives would have refused. Afterwards all servers were up and
all copies intact, but the chain served no reads and took no deletions.

**Cause.** The head commits the staged write. The other two have no room for that version, so they never become members, and the chain withholds reads
until its copies have been compared.

**Fix.** Not yet attempted. Keep a small reserve on each drive, which only such installs may use.

**Test.** `test_a_chain_with_two_full_drives_serves_reads_after_a_power_cut` in `testing/regressions/test_chain_recovery.py`.
