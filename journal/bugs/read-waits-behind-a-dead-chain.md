# A read waited behind a dead chain that it did not need

**Status:** fixed. **Kind:** hang or crash. **Area:** hangs and stalls.

**How it showed.** While large reads waited for a chain, a read of another file was delayed for two seconds by meta. It then waited until the chain
returned.

**Found by.** An independent review of the mount.

**Cause.** A slow read gives up its memory, and queues for the 32 MiB that stalled reads share. Two reads of the dead chain hold that for ever.

**Fix.** A stalled read that finds those 32 MiB in use takes turns with the other such reads, in 16 MiB more. A turn lasts half a second while a newly stalled read waits, and otherwise half a second longer in each round, so a read that is merely slow finishes too.

**Cost.** Up to 16 MiB more memory while reads are stalled, and the transfers of the turns that are cut short. A read waits one turn for each 16 MiB of stalled reads ahead of it.

**Test.** `test_a_read_that_meta_delayed_does_not_wait_for_other_files_chains` in `testing/regressions/test_mount_hangs.py`, and
`a_read_that_needs_longer_than_a_turn_ends_beside_reads_that_never_do` in `crates/mount/src/memory/mod.rs`.
