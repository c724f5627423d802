# Checks excused wrong answers, or skipped themselves

**Status:** partly fixed. **Kind:** broken promise. **Area:** other.

**How it showed.** It was found by reading the tests, and their history.

**Cause.** Tests of mappings and of `RWF_NOAPPEND` took any refusal for an old kernel. In chaos, a pause or a partition of any length excused errors and lost
locks, and every read of a lost write was discarded. In the races, any earlier write excused a failed read after a crash. Two tests had been weakened.

**Fix.** Tests ask for the kernel's version. A silence of under 4 s excuses only waiting. A host may read its lost write only until another has replaced it.
Only an unsynced write excuses a failed read. The model test of snapshots has its 150 steps and its new reader again, and a large append behind a lost one
has a test again. None of this uncovered a bug.

Still open: the races pass the few rounds in a hundred that have too many orders to search, and only count them. CI runs chaos with `--ignore-stalls`, because its
machine is too busy to keep time, and leaves out `many_more_crashes`. The simulator has no restore.

**Test.** None for what is open, which is itself a lack of checks. For the rest, `a_short_silence_excuses_no_error` and `a_woken_host_must_not_read_its_old_buffer` in
`testing/chaos`, and `a_large_append_does_not_follow_one_that_is_lost` in `crates/catena/tests/files/leases.rs`.
