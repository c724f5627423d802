# A user who starved her own thread could take all of a mount's threads

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** It was found by reading, and was never released. A user truncated her file, kept that thread from getting a core, and extended the file from another host.
Each of her 400 `stat` calls then kept one of the mount's 4,096 threads. The mount also held the file's inode lock throughout, even if her thread had applied the truncate long before.

**Found by.** A reading of the code; whose is not recorded.

**Cause.** The mount [waits for such a thread](size-raised-before-a-starved-truncate.md) before it raises the remembered size. Nothing limited the number of those waits.

**Fix.** They have the limits of [inspections](users-memory-hung-the-mount.md), and count against the user whose thread is starved: 256 may last over a second, and 512 for all users.
The mount takes the inode lock only after the wait.

**Cost.** Beyond the limits, the mount raises the size without waiting. When the thread runs it can lower the size again, until the mount's next poll a second later or the next `stat`.

**Test.** `test_a_user_who_starves_her_thread_cannot_take_all_the_threads_of_a_mount` and `test_the_mount_does_not_hold_an_inode_lock_while_it_waits_for_a_starved_thread` in `testing/regressions/test_hostile_users.py`.
