# A user who starves her own thread holds up the writes that extend a file

**Status:** partly fixed. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** A user with no rights to a file called `chown(path, -1, -1)`, and kept that thread from getting a core. Her host had the file open for reading. Another host's write at the end of the file waited until the thread had run:
over 15 s with `SCHED_IDLE` behind 20 busy processes on one core.
So does a `stat` of the file on her host. By the code, a `catena remount` there fails meanwhile. Killing her busy processes ends the wait.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Linux lets anyone make that call, and takes the file's size from the answer whenever the thread next runs. The mount [must wait for that](size-raised-before-a-starved-truncate.md) before it can raise the remembered size.

**Fix.** That call changes nothing, and is the only one with such an answer that needs no rights. It now gives `EPERM` to a user who may not write the file, if her host has the file open. The mount waits for nobody who got an error.
If the file is not open, the call succeeds, and the next `open` on her host waits for her before it follows the size. So no other host waits.

**Cost.** Other file systems on Linux never refuse that call. A refused caller who starves still has the kernel's inode lock, which can delay each growing write by a second if her host also writes the file.

**What remains.** A user who owns the file or may write it can do the same with a truncate, `chmod`, `touch` or `link`. Anyone can with `link` if `fs.protected_hardlinks` is 0, and with `chown` if the file has set-ID bits.
A limit on the wait would be worse: when her thread ran, the kernel would cut its pages at the old size, which gives [a false end of file](false-end-of-file-at-the-remembered-size.md) and loses other users' stores.
The mount could raise her thread's priority, but she could lower it again.

Each waiting call [takes a thread](starved-caller-took-all-the-threads.md), so beyond about 256 on one mount they fail with `EIO` after a second, whoever made them.
`01a14f72` answered those at once, but during a truncate some kernels give `stat` the smaller of the answer's size and their own.

**Test.** `test_a_user_who_may_not_use_a_file_cannot_hold_up_its_writers` and the test after it in `testing/regressions/test_hostile_users.py`.
`test_a_user_who_may_write_a_file_cannot_hold_up_its_other_writers` and `test_a_user_who_starves_her_thread_makes_no_other_call_fail` there are expected to fail.
