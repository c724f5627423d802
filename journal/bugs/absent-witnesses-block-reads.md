# Absent witnesses block calls that change nothing

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** Most of a volume's witnesses were frozen, and a `mkdir` waited for them. Another host's listing of an unrelated directory then hung.
With three of five servers dead, a dead writer's synced bytes could not be read, although their own chain was up.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** The only commit thread blocks on the witnesses (`meta/src/term.rs`), and most replies waited for all earlier changes (`meta/src/volume/calls.rs`).
Reading a dead writer's file needs a change too, which takes its lease.

**Fix.** Listings, reads of extended attributes, `execve`, and lookups of `..`, of a graft and of a second link now wait only for changes to the inode that they have read.
If there are none, the answer is also true of the durable state.

No environment variable makes meta skip its witnesses any more. The tests that freeze every server to hold a write in flight give it a hidden flag.

**Cost.** Meta notes two more inode numbers for each change to an entry, until that change is durable.

**Still open.** A call that changes meta's state waits behind an earlier change that needs the witnesses, because the log is committed in order. New mounts, locks and `fsync` wait in that way.

A read of a dead writer's file waits for the witnesses themselves, and simply exempting its changes would lose data. The repair trims the writer's uncommitted bytes. If the store then lost the record of that,
a writer that was only cut off would still have its lease, and its `fsync` would confirm bytes that are gone.

A mount whose serving process crashes while it holds a write lease serves no call on that volume until the witnesses return, not even a listing. Other hosts' listings go on.
The successor's join takes that lease and marks the file for a fence (`take_over` and `remove_writer` in `meta/src/volume`), and the reply waits until that change has been recorded.
A mount that only read resumes at once. Exempting the change was not tried: the successor would be told that its predecessor's lease has ended, and a store that lost that record would bring the lease back.

**Test.** `test_a_dead_writers_synced_bytes_can_be_read_while_another_of_its_chains_is_down` in `testing/regressions/test_client_stalls.py` is expected to fail.
So is `only_a_fatal_signal_ends_a_stalled_read_and_other_calls_go_on` in `crates/catena/tests/mount/lifecycle.rs`. Its other call is a `mkdir`, which waits for as long as every witness is frozen.
So is the writer's case of `test_a_mount_that_crashes_without_witnesses_can_list_a_directory` in `testing/regressions/test_unrelated_waits.py`.
The fix has `test_a_listing_goes_on_while_an_unrelated_change_waits_for_the_witnesses` in `testing/regressions/test_unrelated_waits.py`, and `test_other_calls_that_change_nothing_go_on_while_a_change_waits_for_the_witnesses`.
