# A slice of a file that was sized first changed neither `mtime` nor `ctime`

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** Two hosts had a file open whose size had been set first, and one wrote 4 MiB into a hole. For up to 5 s, `stat` gave the old times on every host, and `rsync` skipped the file.

**Found by.** Two outside testers, of the clients and of the core.

**Cause.** A write under a range lease tells meta nothing until it is published. A `stat` recalls only the leases past the end of the file.

**Fix.** While a file has a range lease, a `stat` sets both times to the present. Meta stores them, so they never go back. The lease of an expired session counts only once, at the expiry.
Setting `mtime` ends all range leases first, so that time stays. Recalling the leases would give exact times, but each `stat` would wait for every writer's buffers.

**Cost.** Such a `stat` waits for one commit at meta. The times went on advancing after the last write, [until meta began to ask the writers](stat-invents-the-times-of-a-sliced-file.md).

**Test.** `test_a_buffered_slice_changes_the_times_and_a_later_utime_stays` in `testing/regressions/test_write_guarantees.py`, and
`the_times_cover_the_writes_under_a_range_lease_and_stop_once_its_holder_has_expired` in `crates/meta/src/volume/tests/writing.rs`.
