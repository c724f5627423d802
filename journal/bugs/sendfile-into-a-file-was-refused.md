# `sendfile` into a file that another host has extended gives `EINTR`

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** One host opened a new file, and another wrote its second slice. The first host's `sendfile` of the first slice then failed, and changed nothing. The previous release accepted it.

**Found by.** An outside tester of the clients.

**Cause.** The write came at a remembered size. The mount recognises only the calls of the `write` family, so it takes this one for a possible append.

**Fix.** These calls cannot append, so their writes go to their offsets, once the mount knows that the write is the call's own. It is if the thread waits for a synchronous request under the inode lock,
or if the descriptor lacks `O_DIRECT` and the process does not use `io_submit`.

An earlier fix looked for a ring in `/proc/PID/maps`, since a thread may make a ring's append on its way out of any call. But `IORING_SETUP_NO_MMAP` hides a ring, and a tester had such an append overwrite synced bytes.

**Test.** `test_no_write_gives_eintr_because_another_host_resizes_the_file` in `testing/regressions/test_remembered_size.py`.
