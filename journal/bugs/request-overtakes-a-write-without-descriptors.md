# On a mount with no free descriptor, a large asynchronous write destroys another host's synced bytes

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** The serving process's `RLIMIT_NOFILE` was lowered to the descriptors that it had, for 30 ms to 1 s.

- An `io_submit` of over 16 MiB with `RWF_APPEND`, through a write-only descriptor, was written at the remembered size. It replaced 9,000 bytes that another host had appended and synced, and it and `fsync` succeeded.
  A record of three parts was stored with its last part first, behind a hole.
- A lock's holder submitted a write of 12 MiB, and unlocked at once. In 13 of 25 rounds that write replaced the next holder's synced write.

Neither showed without the limit. Release 0.2.0 has both.

**Found by.** Tests of mounts and servers under resource limits, on a lab.

**Cause.** This comes from reading. A short request can be received while the kernel still copies a long one to another worker. `Gate::await_receivers` (`mount/src/gate.rs`) waits for such workers, but skips those that are asleep.
`ThreadState::of` (`mount/src/fuse/thread_state.rs`) says `Asleep` whenever it cannot read the thread's `status`, also after `EMFILE`.
So the unlock does not wait for the write. Likewise the last part of the append is written alone at its offset, which raises the size, and the first part then passes for an overwrite.

**Fix.** One function reads a thread's status, and waits while the mount lacks descriptors or memory. `ThreadState::of` and `processes::is_exiting` both use it.

**Cost.** At first, [closes, unlocks and truncates waited](close-waits-for-a-free-descriptor.md) until a descriptor was free.

**Test.** `test_a_long_append_replaces_nothing_while_its_mount_has_no_free_descriptor` and `test_no_write_lands_after_its_unlock_while_its_mount_has_no_free_descriptor` in `testing/regressions/test_short_of_resources.py`.
