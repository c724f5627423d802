# Truncates of a file that other hosts map stall all its calls for five seconds

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** First in `catena-test upgrade`, 30 s after its last step. It needs no fault. One host truncates a file again and again, another writes it, and three
call `stat` and load from mappings. Every call on that file then stalls for 5 s, about ten times a minute. No answer was wrong, and other files went on.

**Cause.** The fix that [keeps the lease while the kernel zeroes a page](kernel-zeroed-another-hosts-later-write.md). The stall equals its limit, `MAX_RECALL_DELAY` in `keeper.rs`, and the code before it had no stall over 2.5 s.
The recall waits for the kernel, and the kernel probably waits for a page read that waits for the recall. That cycle has not been traced in full.

**Fix.** We let a page read stop waiting for `keepers.coming` once the lease allows it. The stalls went on in three runs of three, so that change was dropped.
The earlier fix stays, because the bug that it mends loses data.

**Test.** `test_truncates_of_a_file_that_other_hosts_map_stall_no_call` in `testing/regressions/test_mapped_stores.py` is expected to fail, though not every time.
