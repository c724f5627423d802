# After a crash, a stored append returned a short count

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Python's `file.write` appended records of 8 MiB in requests of 1 MiB, and the serving process was killed. Every call succeeded, and one record was followed by its last 7 MiB again.

**Found by.** A test of split appends beside crashes, on a lab.

**Cause.** The first part stores the whole record. The successor failed a later part, which had nothing left to do. The kernel then returned the count of the earlier parts, and Python appended the rest.

**Fix.** The successor answers a part that its predecessor had written. The call's record stays in the recovery table until its last answer has left.
The kernel itself fails a request if a kill interrupts a page fault in its copy. So the first 2 MiB of each request buffer are resident. If it happens all the same, the thread's next write through that descriptor gives `EIO`.

**Cost.** Up to 12 MiB of memory on an idle mount.

**Test.** `test_an_append_that_was_stored_before_a_crash_returns_its_whole_count` in `testing/regressions/test_split_outcomes.py`.
