# After a power cut, chains waited for a drive that could never open

**Status:** fixed. **Kind:** hang or crash. **Area:** drives and chains.

**How it showed.** One drive lost a page of its index in a power cut. All its chains then served nothing, although their other two drives
were intact. No release had this bug: it came with [verifying the index](lost-index-write-served-old-data.md) and waiting for every holder.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** The chains waited for the drive, and a damaged drive is reformatted only once every chain is served.

**Fix.** The heartbeat names a target that is too damaged to open, and its chains resume without it, [unless it may have newer writes](damaged-drive-is-outvoted.md). It is
still not reformatted while a chain is unavailable or unproven. One flipped bit in a sector no longer keeps an index from being verified.

**Cost.** A new field in the heartbeat. If the drive's identity is damaged too, its chains wait for `catena trust`.

**Test.** `test_chains_do_not_wait_for_a_drive_whose_index_a_power_cut_has_damaged` in `testing/regressions/test_chain_recovery.py`, and
`one_flipped_bit_in_a_sector_does_not_stop_the_verification_of_the_index` in `crates/chunks/src/tests/lost_writes.rs`.
