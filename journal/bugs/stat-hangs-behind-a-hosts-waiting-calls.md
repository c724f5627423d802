# While 512 of a host's calls waited, its `stat` of other files hung

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** 600 threads on one host waited for a file whose writer could not flush. That host's `stat` of an unrelated file, which another host
had open for writing, then waited until the outage ended.

**Found by.** An independent review of meta.

**Cause.** Beyond 512 waiting calls of a session, meta tries a call once and answers `Busy`. An owner's report of the size is shown only to calls that
are waiting when it arrives.

**Fix.** Beyond those 512 places a session has 128 for calls that are its first to wait on their inode, and 128 more for calls that wait only
for an owner's report of the size. A quarter of the connection's calls still stays free for commits and unlocks.

**Test.** `calls_that_wait_for_one_file_or_many_leave_a_place_for_a_stat` in `crates/meta/src/volume/tests/leases.rs`, and
`test_stat_answers_while_600_of_the_hosts_calls_wait_for_another_file` in `testing/regressions/test_client_stalls.py`.
