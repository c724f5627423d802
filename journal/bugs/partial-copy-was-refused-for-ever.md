# A copy of part of an idle file gave `EINTR` for ever

**Status:** fixed. **Kind:** hang or crash. **Area:** the kernel's cache.

**How it showed.** Under `ulimit -f 1024`, `cp` of a file of 3 MiB never ended, and copied nothing. A 32-bit `copy_file_range` of the file's first 1,000 bytes gave `EINTR` every time. No release had this bug.

**Found by.** Reading [the fix of another bug](copy-had-part-of-a-write.md), and then a test on a lab.

**Cause.** A copy that ended inside its source counted as cut at an outdated size, unless its caller was seen to have asked for that length. But the kernel also cuts a copy at `RLIMIT_FSIZE`, and the arguments of a 32-bit call were not found. A refusal changed neither.

**Fix.** The mount reads the caller's limit, and the arguments of 32-bit calls. It also remembers each refusal: the kernel's size is past that end by then, so the thread's next copy with the same end is served, even if the caller cannot be inspected.

**Cost.** A caller that cannot be inspected still gets one `EINTR` for such a copy.

**Test.** `test_a_copy_of_the_start_of_an_idle_file_succeeds` in `testing/regressions/test_partial_copies.py`.
