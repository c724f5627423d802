# After a power cut, a chain with two full drives never serves again

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** The power failed while the head had staged a write that the two full drives would have refused. Afterwards all servers were up and
all copies intact, but the chain served no reads and took no deletions.

**Found by.** An independent review of the drives and chains.

**Cause.** The head commits the staged write. The other two have no room for that version, so they never become members, and the chain withholds reads
until its copies have been compared.

**Fix.** A replica that its chain waits for may take an eighth of the space that is kept free for the index: 20 to 128 MiB on a real drive. That usually makes the chain whole.
If it is not enough, or another program has filled the file system, the replica goes on comparing. If it has nothing newer, the chain stops waiting for it, and serves reads once all have been compared.
Writes to that chain then fail as on any full drive, and its deletions wait until there is a spare or room.
If a replica with no room both lacks a write and has one that the member lacks, the status names it, and the chain waits for room or for `catena trust`.

**Cost.** The chain table gains a list of such chains. A host of the previous release ignores it, and its writes wait.

**Test.** `a_full_drive_can_be_overdrawn_a_little_and_for_one_chain` in `crates/chunks/src/tests/behaviour.rs`,
`holders_that_have_no_room_are_compared_all_the_same_and_again_after_the_next_outage` and its neighbour in `crates/manager/src/planner/tests/outages.rs`, the planted bug `FullReplicaAwaited`, and
`test_a_chain_with_two_full_drives_serves_reads_after_a_power_cut` in `testing/regressions/test_chain_recovery.py`.
