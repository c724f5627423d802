# A dead writer's synced file is unreadable while any of its chains has one copy

**Status:** partly fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** A writer's host and two storage servers were down. Other files could be read from the remaining server, but reads of the writer's
synced bytes waited without limit.

**Cause.** The repair after a lost writer needs a fence on all the file's chains. A fence is a write, and a chain with one copy takes none.

**Fix.** If readers are waiting, and a chain has had one copy for five seconds of the repair, meta fences that one copy. The fence is committed like any write, so every later member has it.
The file can then be read. Its next writer [waits for a fence on two copies](fence-on-one-copy-let-late-writes-land.md).

**Cost.** The member's heirs are dropped, as for any write that it commits alone. If it is then destroyed, the chain needs `catena trust`.

**Still open.** Reads wait if one of the file's chains has no member up, or has one that restarted and has yet to be compared with a second. A fence there would be the chain's newest
version, and so hide lost writes from the check of a drive that returns late. They also wait if the host died within a millisecond of closing a new, small file.
Skipping the fence for a writer that only appended would be safe, but meta does not know that: an owner says only what it may leave unsynced, and a synchronous overwrite leaves nothing.

**Test.** `the_only_member_takes_a_fence_once_it_has_no_heirs` in `crates/chain/tests/scenarios/main.rs`, `a_fenced_file_can_be_read_before_it_is_trimmed_but_cannot_grow` in `crates/meta/src/volume/tests/writing.rs`, and
`test_a_dead_writers_synced_bytes_can_be_read_from_one_copy` in `testing/regressions/test_client_stalls.py`. Its neighbour there is expected to fail.
