# A page read and a lowering of the size waited for each other

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** `catena-test races` ended with "a call hangs" in one run of CI in three. Every call on one file hung for good, on all hosts, with no fault.
With `--libraries 1 --calls peek,truncate,punch,extend,append,stat,reopen,overwrite,allocate` it hung in two runs of three, and with the failed seed and all calls in none of five.

**Found by.** CI. An independent random mix of appends, page faults and truncates met the same stacks.

**Cause.** The stacks of one hung run showed this cycle. CI's own run left none, so that it had the same cause is inferred.

1. A page read found the kernel's size too large, and had a settle lower it behind a barrier.
2. The kernel applied the settle's answer, and then waited for that very page.
3. The size was still too large, probably because the answer had a size that had been promised to a writer and cut off since. So the read tried again.

A read gives way after 25 attempts in which a settle is blocked. But it counted none while the mount held the lock or a barrier, since such a holder was taken to be at work.

**Fix.** A holder whose settle has been answered counts as blocked. So the read gives way, whatever has left the size too large.

**Test.** `test_an_append_and_a_fault_in_the_last_page_end_beside_another_hosts_truncates` in `testing/regressions/test_deadlocks_of_mappings.py`. It is a stress test: an attempt to force the order through the kernel's `max_background` hung in its own set-up.
