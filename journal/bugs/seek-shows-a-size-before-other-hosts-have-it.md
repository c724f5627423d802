# `lseek` can show a size before other hosts have it

**Status:** open. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** Four hosts appended to a log, with no fault. One host's `lseek` to the end gave a size, and another's later `sendfile` reported the end of the file below it, in 7 of 4,865 rounds and 15 of 7,333. With `fstat`, `pread`, `sendfile` or `copy_file_range` in place of `lseek`, it never did. 0.4.0 has the bug too.

**Found by.** An outside record of clients' calls, checked against the promises.

**Cause.** By reading: `Sizes::seek` waits until the other followers have the size that it fetched, but the kernel answers `lseek` from its own size. The next round's notice can raise that before the caller wakes. `FIONREAD` shows the raised size early too, with no request.

**Fix.** None has been tried. A notice's raise could wait for the last seeker, as an inflation does, and the seek could await the followers for the kernel's size. Two seeking hosts must then not hold up each other's rounds.

**Test.** `test_sendfile_reaches_the_end_that_another_hosts_lseek_has_given` in `testing/regressions/test_seen_sizes.py`.
