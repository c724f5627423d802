# One corrupt copy gives `EIO` while the other two servers restart

**Status:** fixed. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** One bit was flipped on one drive, and the chain's other two servers were down for some seconds while it was in use.
A read of the block gave `EIO`, and the status said that data was lost. The bytes were right afterwards.

**Found by.** Tests of drive faults and of `catena trust`, on a lab.

**Cause.** A repair ignores former holders once the member has dropped its heirs (`storage/src/target/repair.rs`).

**Fix.** A chain's only member answers that the block is unavailable while a former holder is down and has not been forgotten.

**Cost.** If those drives are gone for good, the read waits until the chain has a spare, or they are forgotten.

**Test.** `test_a_read_of_a_corrupt_block_waits_for_the_servers_that_have_good_copies` in `testing/regressions/test_needless_doubts.py`.
