# `sendfile` into a file that another host had extended gave `EINTR`

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** One host opened a new file, and another wrote its second slice. The first host's `sendfile` of the first slice then failed, and changed nothing. The previous release accepted it.

**Found by.** An outside tester of the clients.

**Cause.** The write came at a remembered size. The mount recognised only the calls of the `write` family, so it took this one for a possible append.

**Fix.** `sendfile`, `splice` and `copy_file_range` cannot append, so their writes go to their offsets. In a process that has a ring of io_uring or `io_setup` they [can still be refused](valid-calls-fail-with-no-fault.md), because a thread may make a ring's append on its way out of any call.

**Cost.** None.

**Test.** `test_sendfile_can_write_a_slice_after_another_host_has_written_the_next` in `testing/regressions/test_stale_kernel_state.py`.
