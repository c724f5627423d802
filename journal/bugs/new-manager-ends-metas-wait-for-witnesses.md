# A change of manager after a power cut let meta serve an old copy of etcd

**Status:** fixed. **Kind:** lost data. **Area:** metadata and backups.

**How it showed.** etcd had lost its last write in a power cut, and both servers that [knew of that write](old-copy-of-etcd-was-served.md) were still down. Meta was waiting for them.
The managers restarted, and meta led from the old copy. It did so too if the server that had returned lost power again.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta waited for the servers that the status listed under its unproven chains. That list is for the operator, and has a chain only once the manager has decided on it
and a copy is up. A new manager does not yet count a silent server as down, so for about 4 s it listed no chain.

**Fix.** The status has a list for this purpose, `awaited_servers`, which starts full and shrinks with evidence. A chain's absent drives are in it until a holder that is up has proof,
or the chain has been compared or trusted. The list is empty if the other chains serve and `catena trust` has nothing to decide, so the loss of three servers does not stop a volume.
Meta also gives members that it cannot reach 5 s, in case the manager's view is a moment old. The warning that a volume has no leader names the servers and the command.

**Cost.** A meta server that starts with no leader waits while every storage server is down, where it used to give up after 15 s. If two members are dead or cut off from it, it waits up to 5 s.

**Test.** `test_meta_keeps_waiting_for_witnesses_when_the_manager_changes` and the two tests after it in `testing/regressions/test_old_stores.py`.
`servers_that_miss_the_return_from_a_power_cut_are_awaited_at_every_moment_until_one_order` in `crates/manager/src/planner/tests/outages.rs` checks the status after each step of the planner.
