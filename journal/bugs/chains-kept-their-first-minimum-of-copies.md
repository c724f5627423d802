# Writes were confirmed on one drive after `copies` had been raised

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A cluster began with one copy, and was raised to three. The status showed a minimum of two. With two servers down `fsync` still succeeded, and the write was lost with the third drive.

**Found by.** A test of changed settings, on a lab.

**Cause.** A chain's minimum was fixed when the chain was made.

**Fix.** The manager gives each chain the configured minimum as soon as the chain serves.

**Cost.** After the minimum is raised, writes to a chain wait until it has that many copies. To avoid that, raise `copies` first and keep `min-copies` until the cluster is healthy.

**Test.** `test_chains_obey_a_minimum_of_copies_that_was_raised_after_they_were_made` in `testing/regressions/test_changed_hardware.py`. `test_chains_take_writes_after_the_number_of_copies_was_lowered_to_one` has the reverse, in which the chains stayed read-only.
