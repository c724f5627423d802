# Some waiting callers cannot be killed

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** While meta was down, a process in `fsync`, `ftruncate`, `fallocate`, `fchmod` or `flock` survived SIGKILL, and the Python package ignored Ctrl-C. During an outage SIGKILL also
failed for a hidden caller, and for a caller whose request a dead serving process had taken.

**Found by.** An independent review of the clients; the previous release's documents admitted part of it.

**Cause.** Commits ran on the caller's thread, shielded from interrupts. A change counted as sent, and so had to wait for meta's answer, even if its connection was known to be broken.
The mount cannot see whether a hidden caller's signal is fatal. A new serving process answered nothing until it had reached the cluster, not even the `FUSE_FLUSH` for which a killed process waits in `exit`.

**Fix.** The commit of a sync, a close, a rename, a link or a shutdown now runs on another thread, and so do a close's unlocks. The caller waits for it interruptibly.
Every other change waits, interruptibly, for a connection to meta before it commits or sends anything. A process that is restarted after a crash serves at once, and its sessions wait for the chain table before they join.
While no process serves, as when the previous release is restarted in an outage, the supervisor answers a dying caller whose request changes nothing.
A request to [follow or announce a size](../followed-sizes.md) is simply abandoned, since a late copy of it does no harm.

**Still open** for a change that was already on its way when the outage began, or before a partition was noticed. Only meta or the chain can make sure that it does not [land after later calls](killed-writers-change-lands-late.md), so its caller waits for them.
Hidden callers no longer wait, because they are [refused](../one-kind-of-mount.md).

**Cost.** Each such commit is handed to another thread. While meta is down, a hole that is punched past the end of a file waits for it.
If the cluster refuses a restarted process's credentials, calls wait, as they would have without the crash. The mount used to end after half a minute.

**Test.** In `testing/regressions/test_client_stalls.py`: `test_fsync_can_be_killed_while_meta_is_down`, `test_ctrl_c_interrupts_the_packages_fsync_while_meta_is_down`,
`test_a_change_that_begins_while_meta_is_down_can_be_killed_and_never_takes_effect` and `test_stat_can_be_killed_while_a_new_serving_process_waits_for_the_cluster`.
`test_a_change_that_has_been_sent_can_be_killed` there is expected to fail. The test after `test_a_read_can_be_killed_during_an_outage` checks the answers of a process that started without the cluster.
In `crates/catena/tests/files/progress.rs`: `a_reader_that_has_asked_to_follow_a_size_can_be_interrupted` and the test after it.
