# The file position after an append is wrong

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** After another host had appended, the position after an `O_APPEND` write pointed into that host's record. The bytes were in the
right place.

**Cause.** The kernel adds the count to the remembered size. FUSE's reply to a write has no field for the offset.

**Fix.** None is possible without a change to the kernel, for appends that race. In `fuse_direct_write_iter`, `generic_write_checks` takes the position from the
remembered size before any request is sent, and the reply can only add its count.

- A larger count is rejected with `EIO`.
- The write cannot be restarted at the true size: `fuse_dev_do_write` rejects the error numbers that restart a system call, and `EINTR` would fail the
  ordinary appends to every shared log.
- The position cannot be corrected when it is asked for: `fuse_file_llseek` answers `SEEK_CUR` with no request.
- Raising the remembered size at each of the other hosts' appends would cost a message to every appender, and still miss an append that overtakes this one.

Put an identifier in each record instead.

**Test.** `test_the_position_after_an_append_is_the_end_of_its_record` in `testing/regressions/test_stale_kernel_state.py`.
