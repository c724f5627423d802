# Other hosts never heard of stores that a crash had dropped

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A job filled a mapping and unmapped it. Within 5 s the serving process crashed. Another host's `fsync`, `rename` and `link` succeeded, and the file was all zeros.

**Found by.** An outside tester's random check of the reports after faults.

**Cause.** An owner buffers written-back pages without announcing them, so meta recorded no loss at the takeover. The successor knew of the loss, but assumed that its predecessor had told meta.

**Fix.** The successor says so in its claim on the file. A later call would race with the syncs that wait for the takeover, and report the loss twice. A write-back that the crash interrupted is reported at once too.

**Test.** `test_other_hosts_hear_of_stores_that_a_crash_of_the_serving_process_has_dropped` in `testing/regressions/test_unsaved_stores.py`.
