# On a mount with no free descriptor, a lock from the end of a file covers the wrong bytes

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had a log open with `O_WRONLY`, and another appended to it. While the first host's serving process was at its `RLIMIT_NOFILE`, a program there locked the next byte with `SEEK_END`.
The call succeeded, and so did the other host's lock on that byte. Without the limit the second lock gives `EAGAIN`.

**Found by.** Tests of mounts and servers under resource limits, on a lab.

**Cause.** [The mount corrects such a range](lock-from-the-end-uses-the-remembered-size.md) by inspecting the caller through `/proc`. In `with_true_range` (`mount/src/adapter/lock_ranges.rs`), an inspection that has failed
looks the same as a lock that does not count from the end. So the kernel's range stands, which counts from the remembered size.

**Fix.** After a failed inspection the kernel's range stands only if the kernel had the file's true size. Otherwise the call gives `ENOLCK`.
A range that covers the whole of a file that the kernel does not take for empty stands too, so that a program can still give up all its locks.
That misjudges only a caller who counts back from the end by exactly the remembered size.

**Cost.** During a shortage, an `fcntl` lock or unlock can give `ENOLCK` on a file whose size another host has changed, even if it counts from the start.

**Test.** `test_a_lock_counts_from_the_true_end_while_its_mount_has_no_free_descriptor` and `test_a_file_of_known_size_is_locked_unlocked_and_closed_without_a_free_descriptor` in `testing/regressions/test_short_of_resources.py`.
