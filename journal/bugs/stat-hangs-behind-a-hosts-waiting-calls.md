# While 512 of a host's calls wait, its `stat` of other files hangs

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** 600 threads on one host waited for a file whose writer could not flush. That host's `stat` of an unrelated file, which another host
had open for writing, then waited until the outage ended.

**Cause.** Beyond 512 waiting calls of a session, meta tries a call once and answers `Busy`. An owner's report of the size is shown only to calls that
are waiting when it arrives.

**Fix.** Not yet attempted. Limit the waiting calls for each inode, and let a client's threads share one request for a lease.

**Test.** `test_stat_answers_while_600_of_the_hosts_calls_wait_for_another_file` in `testing/regressions/test_client_stalls.py`.
