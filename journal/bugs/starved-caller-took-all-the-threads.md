# A user who starved her own thread could take all of a mount's threads

**Status:** fixed. **Kind:** security. **Area:** security.

**How it showed.** It was found by reading, and was never released. A user truncated her file, kept that thread from getting a core, and extended the file from another host.
Each of her 400 `stat` calls then kept one of the mount's 4,096 threads. The mount also held the file's inode lock throughout, even if her thread had applied the truncate long before.

**Found by.** A reading of the code; whose is not recorded.

**Cause.** The mount [waits for such a thread](size-raised-before-a-starved-truncate.md) before it raises the remembered size. Nothing limited the number of those waits.

**Fix.** At most 256 calls may wait for over a second. One of them watches the thread, and the others sleep.
At first each call watched for itself, with a settle's thread of its own. 400 calls then filled two cores, and their second, which is counted in rounds, lasted from 10 s to over 30 s.

**Cost.** Further calls fail with `EIO`.

**Test.** `test_a_user_who_starves_her_thread_cannot_take_all_the_threads_of_a_mount` and `test_the_mount_does_not_hold_an_inode_lock_while_it_waits_for_a_starved_thread` in `testing/regressions/test_hostile_users.py`.
