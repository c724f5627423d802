# A truncate and a slow page read waited for each other

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** One host kept truncating a file, another wrote it, and three called `stat` and loaded from mappings. On a busy machine a call once took 8.9 s, with no fault.
With the storage servers paused for 0.3 to 0.6 s again and again, all calls on the file sometimes stalled for 4 or 5 s.

**Found by.** `test_truncates_of_a_file_that_other_hosts_map_stall_no_call`, in one of about fifteen runs of the whole suite. That run left no stacks, so the causes below come from the runs with pauses.

**Cause.** A page read can wait for its own host's truncate. That truncate waited for the read in two ways, and only a time limit ended each:

- A `stat` [held up a recall](kernel-zeroed-another-hosts-later-write.md) until the kernel had the page. After 0.25 s the truncate [went ahead of that `stat`](truncate-held-up-other-hosts.md), and then waited for the recall. This took 5 s.
- A lease goes back only once the second attempt at a slow page read has ended. The truncate had to give the lease back, and the attempt waited for the truncate's answer before it raised the kernel's size. This took up to 4 s, and longer on later attempts.

**Fix.** A `stat` no longer makes the kernel wait for a page. The [settle](../settled-sizes.md) that does so holds the inode lock, so a truncate begins only after it. A page read that must wait for a truncate lets go of its lease, and starts again.

**An earlier fix was undone.** It let the `stat` stop holding up recalls, and the kernel then zeroed another host's synced write in 56 turns of 60.

**Test.** `test_a_truncate_that_goes_ahead_of_a_stat_does_not_wait_for_the_recall_that_the_stat_holds_up` in `testing/regressions/test_mapped_stores.py`.
