# `sendfile` and `splice` gave zeros past the end with no second caller

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Another host had shortened an open file. A hidden caller got zeros past the new end every time, if its host had just truncated the file or had a write refused.
The previous release was right in those cases. For any caller, several in a hundred runs of `splice` over a long file's new end went past it.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The kernel [ignores a short answer that has been overtaken](sendfile-gives-zeros-past-the-end.md), and the mount itself overtook it in two ways.

- Whenever the remembered size might be too small, a page read first dropped the file's attributes, so that an old reply to a `stat` could not lower the size.
  After a hidden truncate or a refusal, the mount cannot rule that out even when the size is in fact too large. The drop then overtook the read that had sent it.
- Once the mount had chosen its answer for the last page, it answered read-ahead past the end. That answer could reach the kernel first.

**Fix.** A page read drops the attributes only if the last size that the mount reported is too small, or a smaller one was reported during a raise.
A read of several pages past the end fails even after the last page has been answered. The kernel repeats it for one page if it needs to.
So does the first read of a single page there. Without that, about 1 in 150 runs of `splice` still gave zeros if read-ahead ended with one page and the mount's threads were short of a core.

**Test.** In `testing/regressions/test_stale_kernel_state.py`: `test_sendfile_gives_nothing_past_the_end_just_after_its_hosts_own_truncate`,
`test_splice_gives_nothing_past_the_end_after_an_append_and_writes_of_its_own_host`, `test_splice_stops_at_the_end_of_a_long_file_that_another_host_has_shortened` and the test after it.
