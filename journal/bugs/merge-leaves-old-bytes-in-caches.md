# After a merge, a host went on reading the old bytes

**Status:** partly fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A chain resumed from an older copy, the operator accepted a file, and a host read it. The newer drives returned. Other hosts read the recovered bytes, but that host kept the old ones, in the file and in its snapshot.

**Found by.** An outside test of the recovery commands, on a lab.

**Cause.** A merge changes chunks under cached leases. Meta recalled those only for files that were still in doubt, and a snapshot's files have no lease.

**Fix.** When a returning copy becomes a member of a chain that has been rolled back or vouched for, the chain's version leaps to a multiple of 2^20 (`types/src/rollback.rs`). A host that sees such a leap, or a rollback, drops its data and the kernel's pages of every file on that chain (`client/src/merges.rs`).
The leap of a rollback was not used, because a chain table that is restored from a backup takes an unknown one for a loss.

**Cost.** The merge does not wait for the hosts. Each acts when it next fetches the chain table, which it does every second, so it can give the accepted bytes for that long, or until it reaches a manager again.
In a cluster that has had a rollback, opening a snapshot's file drops its pages unless the mount still has a record of the file.

**Left.** To close that window the merged chain must serve nothing until every host has heard, or has lost its leases. The manager does not know the hosts, so each volume's leader would have to collect their answers. That has not been built.

**Test.** For what remains, `test_a_host_that_reaches_no_manager_gives_no_old_bytes_after_a_merge` is expected to fail. For the fix: `test_a_merge_drops_the_old_bytes_that_a_host_has_cached` in `testing/regressions/test_merged_copies.py`.
