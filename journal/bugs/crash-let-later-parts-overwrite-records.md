# After a crash, the later parts of an asynchronous write were served alone

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** The serving process was killed during an `io_submit` of 8 MiB. The append gave `EIO`, and in 34 of 50 crashes it had replaced 2 to 7 MiB of another host's synced records. An overwrite left a torn chunk.

**Found by.** A test of split appends beside crashes, on a lab.

**Cause.** The successor failed the parts that the dead process had received, and took those in the kernel's queue for calls of their own.

**Fix.** Before it receives any request, the successor [notes each inherited write as failed](../split-outcomes.md), in the recovery table, and the parts that follow it fail too.
That includes a request that the kernel failed because the kill cut its copy short: its slot lacks the mark of a complete receipt.

**Cost.** A separate asynchronous write of the same thread that begins exactly where a failed one ends can give `EIO` too.

**Test.** `test_a_crash_fails_the_parts_of_a_write_that_are_yet_to_come` in `testing/regressions/test_split_outcomes.py`.
