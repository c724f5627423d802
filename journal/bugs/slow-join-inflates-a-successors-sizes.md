# A successor that takes over 1.5 s to join inflates its sizes

**Status:** fixed. **Kind:** broken promise. **Area:** the kernel's cache.

**How it showed.** A host with 4,000 open files, few free cores and a link of 1 Mbit/s to meta had inflated sizes just after `catena remount`. Nothing had failed, and the supervisor had not acted.
Appends wait while a size is inflated. Beyond 1,024 files that are open for writing, they can give `EINTR`, or `SIGXFSZ` under a limit on file sizes.

**Found by.** Repeating the test of [a slow successor](healthy-successor-was-taken-for-dead.md) beside busy loops, in one run of three.

**Cause.** A session that had not joined 1.5 s after it was created counted as running out (`Session::is_running_out`), although its predecessor's lease may have had several seconds left.

**Fix.** A successor takes the deadline that its predecessor had given the supervisor. Its sessions run out only then, as the predecessor's would have.

**Test.** `test_a_successor_that_cannot_join_inflates_no_size_while_the_old_lease_lasts` and `test_a_successor_that_is_slow_to_join_inflates_no_size` in `testing/regressions/test_many_open_files.py`.
Before the fix the first always failed, and the second in about one run of three beside busy loops.
