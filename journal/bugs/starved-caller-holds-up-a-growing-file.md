# A user who starves her own thread holds up the writes that extend a file

**Status:** open. **Kind:** hang. **Area:** the kernel's cache.

**How it showed.** A user with no rights to a file called `chown(path, -1, -1)`, and kept that thread from getting a core. Her host had the file open for reading. Another host's write at the end of the file waited until the thread had run:
over 15 s with `SCHED_IDLE` behind 20 busy processes on one core.
So does a `stat` of the file on her host. By the code, a `catena remount` there fails meanwhile. Killing her busy processes ends the wait.

**Cause.** Linux lets anyone make that call, and takes the file's size from the answer whenever the thread next runs. The mount [must wait for that](size-raised-before-a-starved-truncate.md) before it can raise the remembered size.

**Fix.** None. Giving up would let her cause [a false end of file](false-end-of-file-at-the-remembered-size.md) for other users, which is worse. Refusing the call would differ from every other file system on Linux.

**Test.** `test_a_user_who_may_not_use_a_file_cannot_hold_up_its_writers` in `testing/regressions/test_hostile_users.py` is expected to fail.
