# `copy_file_range` copied part of one write

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host rewrote a small file with ever longer writes. One copy in five had the new bytes and the old length.

**Found by.** The outside check of the promises.

**Cause.** The kernel cuts a copy to its remembered size before it sends the request, and the mount then read a later version.

**Fix.** Meta and the owner record [the last write that crossed the file's end](../shown-sizes.md#copies). If the kernel has cut a copy inside that write, the copy ends before its last chunk. If it began in that chunk, it fails with `EINTR`, and its repetition gets the new size.

**Cost.** A field is new in protocol 10. A copy from a shared file asks meta once more. A copy beside such writes can give `EINTR`; one beside appends does not.

**Test.** `test_a_copy_has_all_of_a_write_that_crosses_the_old_end` and `test_no_copy_of_a_growing_log_is_refused` in `testing/regressions/test_every_read_agrees.py`.
