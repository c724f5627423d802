# `copy_file_range`, `sendfile` and asynchronous reads report a false end of file

**Status:** partly fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host extended an open file and synced it. These calls, and `splice`, stopped at the old size until the next
`stat` or `open`, and a load there gave `SIGBUS`.

**Found by.** The outside check of the promises; the previous release's documents already admitted it.

**Cause.** The kernel compares the offset with the remembered size, and returns 0 without asking the mount.

**Fix.** A host that has a file open for reading, with or without writing, [follows its size](../followed-sizes.md). A call that changes the size, synced or not, returns only once every
follower has raised its remembered size.

**Cost.** While another host follows a file, each write that extends it, other than in a slice, is as slow as a synced one, and waits for up to 11 s if a follower has died.
A write that [may be an append](valid-calls-fail-with-no-fault.md) is refused at more offsets on a host that follows, unless the mount [gets the kernel's inode lock](../followed-sizes.md#raising-under-the-inode-lock).
Hosts that open one checkpoint with `O_RDWR` and extend it follow each other, so each write [waits for all of them](followed-slice-waited-for-the-drives.md). Files that no other host has open cost nothing more.

**What remains.**

- Nothing reaches a host that has been cut off for 10 s, or whose mount has kept crashing for that long, until a second after it is back. A writer of the previous release announces nothing, so its synced bytes take a second too.
- A mount that has no root, or is being upgraded, can [miss the growth while a write of its own waits for a core](own-write-hid-another-hosts-growth.md).
  So a mount without root can miss another host's growth beside its own write with no fault: [only root can check a write that came before the raise](own-write-called-off-a-raise.md).
  The check needs `CAP_DAC_READ_SEARCH`, so the same goes for a mount that runs as root without it.
- If the growth overlaps a `stat` on this host that finds the file shorter than the remembered size, or overlaps a truncate on this host, that reply can lower the size again for a moment.

**Test.** `test_reading_reaches_the_bytes_that_another_host_has_added` and the five tests after it in `testing/regressions/test_stale_kernel_state.py`, and
`crates/meta/src/volume/tests/followers.rs`. `test_a_writers_descriptor_reaches_the_bytes_that_another_host_has_added` covers descriptors that also write.
`test_reading_on_a_host_that_is_cut_off_does_not_stop_at_the_old_end` and
`test_reading_without_roots_privileges_reaches_another_hosts_write_beside_an_unfinished_one` there are expected to fail.
