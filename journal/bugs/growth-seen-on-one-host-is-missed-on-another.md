# A record that one host has read can still be past the end of the file on another

**Status:** fixed. **Kind:** wrong answer. **Area:** the kernel's cache.

**How it showed.** One host appended to a log that two others had open. The second host read the record with `pread`, before the append had returned.
Only then did the third ask for it, and `sendfile`, `io_submit` and `copy_file_range` reported the end of the file in 13 of 300 tries, with no fault. `pread` never did, and nor did any call once the append had returned.
A frozen serving process on the third host makes it last for seconds. A growing `ftruncate` showed it too, with `splice` on one host and io_uring on another. Release 0.2.0 has the bug too.

**Found by.** A check of recorded calls, on a lab.

**Cause.** The kernel ends those calls at its remembered size without asking the mount. A new size is published before its followers have raised theirs, and only the writer waited for them.
A read [raises the size on its own host](../shown-sizes.md), but on no other. A `stat` on the writer's host shows the size early in the same way.

**Fix.** A read, a `stat` or an `lseek` that shows a new size [waits until the other followers have it](../shown-sizes.md#showing-a-size-to-other-hosts), as the writer does.

Release 0.3.0 left four readers out, which now wait too:

- A page read, for a mapping or `sendfile`, stopped waiting if another host wanted its lease. It now starts again under the next lease.
  It also stopped if its own host's truncate or punch might need its page. It now goes on waiting, and fails after 15 s. By then a dead follower has expired, unless meta has failed over or the follower is a guest, and a living one is probably waiting for that truncate.
- The Python package's reads and `stat` did not wait.
- A snapshot could hold the growth, and did not wait.
- [Nobody waited for the host that owns the file](owner-missed-a-size-that-another-host-had-seen.md).

**Cost.** While followers are behind, such a call takes one more request to meta and a round of notices. If a follower has died, it waits up to 11 s, and so does an `open`. Reads of older bytes do not wait,
unless one write has both replaced bytes and extended the file.

**Test.** `test_a_record_that_one_host_has_read_is_inside_the_file_on_another` in `testing/regressions/test_reads_across_hosts.py`.
`test_what_a_snapshot_holds_can_be_read_on_every_host` in `testing/regressions/test_seen_sizes.py`.
`a_read_or_a_stat_that_shows_a_new_size_waits_for_the_followers` in `crates/catena/tests/files/progress.rs`.
`a_reader_of_a_new_size_waits_for_the_other_followers` in `crates/meta/src/volume/tests/followers.rs`.
