# An asynchronous read could end early behind a starved caller, or after its host's own snapshot

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** A `chmod` had been answered, and its thread had no core. The serving process was frozen, or its host was cut off, and another host extended the file. An asynchronous read at the old end gave 0.

**Found by.** Reading the supervisor's inflation, and the snapshot's wait for followers.

**Cause.** A size is [inflated](../inflating-from-the-supervisor.md) only after the file's last answered caller has run, because the kernel applies that answer's size. If the thread got no core for a lease, `sendfile` and asynchronous reads ended at the old size.
And a snapshot waited for every follower but its caller's host. That host could see an append that had not returned in the snapshot, and then find the end of the live file before it.

**Fix.** If such a caller has held an inflation up for 0.3 s, the file's users are [paused](../paused-mappers.md) until it has run. A snapshot waits for its caller's host too.

**Unproven.** An asynchronous read was once reported short in 16 of 113 runs of a test of sizes across hosts, under overload. Its logs were not kept, and these causes may or may not explain it.
It did not recur in `test_seen_sizes.py`: not in 78 runs before the fix, beside 40 busy processes on four cores, nor in 84 runs after it, with sixteen labs on those cores.

**Test.** `test_a_caller_without_a_core_causes_no_false_end_of_file` in `testing/regressions/test_sizes_without_a_serving_process.py`, and `a_snapshot_waits_until_its_own_caller_has_the_sizes_that_it_shows` in `crates/meta/src/volume/tests/followers.rs`.
