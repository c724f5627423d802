# `sendfile` gave bytes past the end of a file after a remount

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A host had 60,000 files open, and nobody wrote. After `catena remount`, about 30 calls of `sendfile` gave 4,096 bytes of files that had 1,000.

**Found by.** An outside test of the mount on a busy host.

**Cause.** The supervisor [inflated the sizes of a healthy host](healthy-successor-was-taken-for-dead.md). A page read compared the kernel's size with the file's end, and claimed its answer later.
If an inflation ended in between, the claim itself acknowledged it, and succeeded. The last page was then cached under the inflated size. A serving process that is frozen between those steps had the same gap.

**Fix.** Each node counts the supervisor's inflations. The claim fails if that count has changed since the comparison, and the read starts again.

**Test.** `test_a_successor_that_is_slow_to_visit_its_files_is_not_taken_for_dead` in `testing/regressions/test_many_open_files.py` covers the trigger. No test forces an inflation into the gap, which is microseconds long.
