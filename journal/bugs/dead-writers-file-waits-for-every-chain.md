# A dead writer's synced file is unreadable while any of its chains has one copy

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A writer's host and two storage servers were down. Other files could be read from the remaining server, but reads of the writer's
synced bytes waited without limit.

**Found by.** Already known: the previous release's documents admitted it.

**Cause.** The repair after a lost writer needs a fence on all the file's chains. A fence is a write, and a chain with one copy takes none.

**Fix.** If readers are waiting, and a chain has had one copy for five seconds of the repair, meta fences that one copy. The fence is committed like any write, so every later member has it.
The file can then be read. Its next writer [waits for a fence on two copies](fence-on-one-copy-let-late-writes-land.md).

If that member has restarted, and the others have yet to return and be compared with it, the manager stops waiting for them when a fence is needed. It does so only if the member
has provably lost nothing. The others become absentees, so that the fence hides nothing from the check at their return.

If some chains cannot be fenced at all, because no member is up or the only one may not take a fence, meta lets readers use the others. It grants a shared lease without the layout, so a reader asks
about each chunk as it would about a hole. A question about a chunk on an unfenced chain waits. Reads resume about five to ten seconds after the writer's lease has ended.

**Cost.** The member's heirs are dropped, as for any write that it commits alone. If it is then destroyed, the chain needs `catena trust`.

**Still open.** While a chain is unfenced, mappings and other uses of the page cache wait, because they need the whole layout. So do reads that arrive behind such a call, or behind a writer.
A chunk waits for a second copy if its chain's only member has rebooted and been trusted, because a fence would make
the chain drop synced writes that a returning drive has only staged. So it does if the manager has changed since that member restarted, because only its memory tells the two cases apart. Reads also wait if the host died within a millisecond of closing a new, small file.
Skipping the fence for a writer that only appended would be safe, but meta does not know that: an owner says only what it may leave unsynced, and a synchronous overwrite leaves nothing.

**Test.** `the_only_member_takes_a_fence_once_it_has_no_heirs` in `crates/chain/tests/scenarios/main.rs`, `a_fenced_file_can_be_read_before_it_is_trimmed_but_cannot_grow` in `crates/meta/src/volume/tests/writing.rs`, and
`test_a_dead_writers_synced_bytes_can_be_read_from_one_copy` in `testing/regressions/test_client_stalls.py`. The next test there covers a restart, as does
`a_lone_member_that_has_restarted_may_take_a_fence_only_if_it_has_provably_lost_nothing` in the planner's tests.
`test_a_dead_writers_synced_bytes_can_be_read_while_another_of_its_chains_is_down` and `a_lost_writers_chunks_can_be_read_once_their_own_chains_are_fenced` cover a chain that is down. The same test with a mapping is expected to fail.
