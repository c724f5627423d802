# Absent witnesses block calls that change nothing

**Status:** open. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Most of a volume's witnesses were frozen, and a `mkdir` waited for them. Another host's listing of an unrelated directory then hung.
With three of five servers dead, a dead writer's synced bytes could not be read, although their own chain was up.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** The only commit thread blocks on the witnesses (`meta/src/term.rs`), and most replies wait for all earlier changes (`meta/src/volume/calls.rs`).
Reading a dead writer's file needs a change too, which takes its lease.

**Fix.** None has been built. Let a reply wait only for changes to the inodes that it has read, and let the changes that need no witness pass.

**Test.** `test_a_dead_writers_synced_bytes_can_be_read_while_another_of_its_chains_is_down` in `testing/regressions/test_client_stalls.py`,
and `test_a_listing_goes_on_while_an_unrelated_change_waits_for_the_witnesses` in `testing/regressions/test_unrelated_waits.py` are expected to fail.
So is `only_a_fatal_signal_ends_a_stalled_read_and_other_calls_go_on` in `crates/catena/tests/mount/lifecycle.rs`. Its other call is a `mkdir`, which waits for as long as every witness is frozen.
