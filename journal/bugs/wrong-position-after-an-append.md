# The file position after an append is wrong

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** After another host had appended, the position after an `O_APPEND` write pointed into that host's record. The bytes were in the
right place.

**Cause.** The kernel adds the count to the remembered size. FUSE's reply to a write has no field for the offset.

**Fix.** None is known without a change to the kernel. Put an identifier in each record instead.

**Test.** `test_the_position_after_an_append_is_the_end_of_its_record` in `testing/regressions/test_stale_kernel_state.py`.
