# `sendfile` into a file that another host has extended gives `EINTR`

**Status:** open. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** One host opened a new file, and another wrote its second slice. The first host's `sendfile` of the first slice then failed, and changed nothing. The previous release accepted it.

**Found by.** An outside tester of the clients.

**Cause.** The write came at a remembered size. The mount recognises only the calls of the `write` family, so it takes this one for a possible append.

**A fix was built, and undone.** These calls cannot append, so it sent their writes to their offsets, unless the process had a ring: a thread may make a ring's append on its way out of any call.
But a ring that is made with `IORING_SETUP_NO_MMAP` does not show in `/proc/PID/maps`. A tester had such an append overwrite another host's synced bytes, which is worse. Repeat the call after `EINTR`.

**Test.** `test_sendfile_can_write_a_slice_after_another_host_has_written_the_next` in `testing/regressions/test_stale_kernel_state.py` is expected to fail.
