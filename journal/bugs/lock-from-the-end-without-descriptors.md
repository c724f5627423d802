# On a mount with no free descriptor, a lock from the end of a file covers the wrong bytes

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had a log open with `O_WRONLY`, and another appended to it. While the first host's serving process was at its `RLIMIT_NOFILE`, a program there locked the next byte with `SEEK_END`.
The call succeeded, and so did the other host's lock on that byte. Without the limit the second lock gives `EAGAIN`.

**Found by.** Tests of mounts and servers under resource limits, on a lab.

**Cause.** [The mount corrects such a range](lock-from-the-end-uses-the-remembered-size.md) by inspecting the caller through `/proc`. In `with_true_range` (`mount/src/adapter/lock_ranges.rs`), an inspection that has failed
looks the same as a lock that does not count from the end. So the kernel's range stands, which counts from the remembered size.

**Fix.** None yet. The mount could repeat the inspection, or give `ENOLCK`, when the remembered size is not the file's.

**Test.** `test_a_lock_counts_from_the_true_end_while_its_mount_has_no_free_descriptor` in `testing/regressions/test_short_of_resources.py` is expected to fail.
