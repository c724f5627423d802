# A fence on one copy let a lost writer's writes land late

**Status:** fixed. **Kind:** lost data. **Area:** drives and chains.

**How it showed.** A lost writer's file had been [fenced on a chain of one copy](dead-writers-file-waits-for-every-chain.md). No release had this bug.

- That copy was destroyed, and `catena trust` brought the chain back from the others. Another host overwrote the file and synced it. The lost
  writer then woke, and its old write replaced the synced bytes.
- That copy's server rebooted, and the others returned. One of them had staged a last write of the lost writer, which now took effect. The file
  changed although nobody was writing it, and hosts that had it cached went on reading the earlier bytes.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Meta took the fence for as lasting as one on two copies. And the comparison after an outage keeps any newer version that a former holder has staged.

**Fix.** After a fence that may be on one copy, the file can be read, but its next writer waits for a fence on two copies of every chain, as after a restore.
The fence's state records that it was taken on one copy, and the comparison then drops the file's versions that were only staged, and are older than the fence.
Between `catena trust` and that next writer, the chain has no fence at all. But it has a new version, and replicas refuse older ones. So a host does not send a buffered write
under a chain version that it learned after its session had run out. The write waits for the rejoin, which drops it if the lease is lost.

**Cost.** The file cannot be written until all its chains have two copies. Calls that arrive behind such a writer wait with it.
If a chain changes while a host has been without meta for over 10 s, the host's buffered overwrites on that chain wait for meta, and those of its other volumes wait behind them.

**If the only copy is destroyed.** If the others had staged the lost writer's last write, `catena trust` brings that write into effect. Hosts may have read the file without it.
No choice is always right there. The surviving drives and meta are in the same state whether or not the destroyed copy committed that write, and if it did, hosts have read the write and dropping it would be as wrong.
Only a fence on two copies leaves a record, and waiting for one is [the hang that this fence ends](dead-writers-file-waits-for-every-chain.md).
So the file is [in doubt](../data-in-doubt.md): its write epoch ended after the trusted copies left. It gives `EIO` until it is replaced or accepted, and hosts drop what they had cached.

A write to a shared file, or a punch, whose call has not returned could also still land then. It now fails, because its chunk is in doubt. Accepting the file makes its next writer fence it again.

**Test.** `test_a_fenced_writer_overwrites_nothing_although_the_only_copy_of_its_fence_is_destroyed` and
`test_a_write_that_only_dropped_heirs_have_does_not_land_after_the_fence` in `testing/regressions/test_outages.py`,
`a_file_that_was_fenced_on_one_copy_is_fenced_again_for_its_next_writer` in `crates/meta/src/volume/tests/writing.rs`, and
`a_write_that_only_an_heir_has_staged_does_not_land_after_a_fence_on_one_copy` in `crates/chain/tests/scenarios/main.rs`.
`test_a_fenced_write_does_not_land_between_trust_and_the_next_writer` and the test after it, in `testing/regressions/test_outages.py`, cover the host's wait.
`test_a_write_that_only_dropped_heirs_have_does_not_land_when_they_are_trusted` there covers the destroyed copy.
