# A hidden caller's `RWF_APPEND` write landed in the wrong place

**Status:** fixed. **Kind:** lost data. **Area:** the kernel's cache.

**How it showed.** On a mount that could not inspect its callers, a synced record went into a gap and was later overwritten, replaced
another host's synced zeros, or lay past the end of a file that had been emptied.

**Found by.** The outside check of the promises; the previous release's documents admitted part of it.

**Cause.** A write that might be an append was let through if it replaced only zeros below the end of the highest gap, or nothing. That
spared the writers of slices a refusal, but it was a guess.

**Fix.** Such a write goes ahead only if the file has the size that the kernel may have used, as an owner sees it. Otherwise it is refused
once, and the kernel's size is changed, so that a repeated append comes at another offset than a repeated write. The kernel's size can only
be raised. So if the file has shrunk, the kernel gets an invented size, and the same bytes at that size go to the true end.

**Cost.** A hidden writer of slices gets `EINTR` once when it writes at an outdated end of the file, or over 8 MiB beyond one, and so can an
asynchronous writer. A program that does not repeat the call fails. A hidden write at the true end takes ownership of the file.

**Test.** `test_a_hidden_caller_is_refused_from_its_first_call_and_the_log_says_why` in `testing/regressions/test_mount_privileges.py` shows that no such caller can write.
For other callers, `an_append_asked_of_one_call_goes_to_the_true_end` in `crates/catena/tests/mount/stale_size.rs`, and `test_a_refused_long_append_leaves_no_part_and_can_be_repeated` in `testing/regressions/test_inspected_callers.py`.
