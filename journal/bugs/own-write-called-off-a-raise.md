# A host's own write called off a raise of the remembered size

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** Two writers extended one file by turns, with no fault. They were on two hosts, or used two FUSE nodes of one host. After one's write had returned,
`sendfile` through the other's descriptor stopped short of it. A store to those bytes gave `SIGBUS`, or was dropped although `msync` succeeded.
With two nodes, 11% of the stores were lost. With two hosts and a busy core, 10 of 400 were.

**Found by.** A tester who attacked the fixes for [growth through an alias](growth-missed-the-aliases.md) and for [a follower's own write](own-write-hid-another-hosts-growth.md).

**Cause.** The mount counts a write in its lower bound of the [remembered size](../remembered-size.md) before it answers, but the kernel counts it only when the caller next runs.
A raise checked that bound against the kernel once, at its start. A write that came after the check lifted the bound, and the mount then skipped the raise as needless.

**Fix.** A node that the check finds too short is raised, whatever this host writes to it afterwards. As before, only a mount with root can check a write that came before.

**Cost.** Those raises are no longer skipped, so the call that waits for one may also wait for the kernel's inode lock: 10 ms while a write is being served, and otherwise up to 1 s if the writer has no core.
Two hidden callers that append with `RWF_APPEND` got 0.59 to 0.66 `EINTR`s for each append, against 0.61 to 0.68 before (two runs of 6 s each for two hosts and for two nodes).

**Test.** `test_a_returned_write_is_inside_the_file_while_another_extends_it` in `testing/regressions/test_aliases.py`, and
`no_order_of_calls_beside_another_hosts_growth_misleads_the_mount` in `crates/mount/src/kernel/size_model.rs`.
