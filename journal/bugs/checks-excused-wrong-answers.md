# Checks excused wrong answers, or skipped themselves

**Status:** fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** It was found by reading the tests, and their history.

**Found by.** An independent review of the tests.

**Cause.** Tests of mappings and of `RWF_NOAPPEND` took any refusal for an old kernel. In chaos, a pause or a partition of any length excused errors and lost
locks, and every read of a lost write was discarded. In the races, any earlier write excused a failed read after a crash. Two tests had been weakened.

**Fix.** Tests ask for the kernel's version. A silence of under 4 s excuses only waiting. A host may read its lost write only until another has replaced it.
Only an unsynced write excuses a failed read. The model test of snapshots has its 150 steps and its new reader again, and a large append behind a lost one
has a test again.
Zeros and failed pages in chaos's mapped files of fixed size are judged, and no longer replaced by a `pread`. While a host's write is in doubt, the races check every other write that it reads.
Their [search](../races.md) decides all but about four rounds in a thousand, and not all but a few in a hundred. In most rounds, a thread that will not write opens the file only to read, so that another host's owner buffers beside it.
A write [beside a healthy host's descriptor for writing](healthy-host-hears-of-another-hosts-loss.md) excuses no error there, unless it may be a slice or the meta leader may have changed.
Meta's simulation and its fuzzer report descriptors for writing. The simulation checks that no owner buffers beside one, or unknown to meta, and caught each of four mistakes that we planted by hand. None of this uncovered a bug.
`catena-test upgrade --python` never started its Python processes, so all their calls failed. It now starts them.

While a host's write is in doubt, the races now also check its holes and its ends of file, unless a doubtful punch or truncate explains them. A run fails if over 2% of its rounds, plus five, are undecided.
Chaos replaces no mapped read by a `pread`. In a file that shrinks, zeros and failed pages must lie past the end at some moment of the call.

**What the checks still leave out.** None of this excuses an answer that was looked at.

- The races do not check where a host sees its own doubtful writes.
- CI runs chaos with `--ignore-stalls`, because [some stalls exceed their targets](some-stalls-exceed-their-targets.md). A call that hangs still fails it.
- CI leaves out `many_more_crashes`, which had not ended after 25 minutes of processor time in a test build.

**Test.** `a_mapping_may_show_zeros_or_fail_only_past_the_end` in `testing/chaos`. `a_host_whose_write_is_in_doubt_must_not_read_false_holes` in `testing/races/src/check/tests.rs`, the test before it and
`many_concurrent_changes_that_are_seen_late_or_never_get_a_verdict` there, `a_short_silence_excuses_no_error` and `a_woken_host_must_not_read_its_old_buffer` in
`testing/chaos`, `no_owner_buffers_unknown_to_meta_or_beside_another_clients_descriptor` in meta's simulation, and `a_large_append_does_not_follow_one_that_is_lost` in `crates/catena/tests/files/leases.rs`.
