# Finalising gave up before the drives knew the new level

**Status:** fixed. **Kind:** needless error. **Area:** other.

**How it showed.** On a small cluster with blocks from before 0.1.0, `catena upgrade finalise` said that some copies could not be given their hashes. A second run worked.

**Found by.** A full run of the tests.

**Cause.** A drive gives a block its hash at a read, once a heartbeat's reply has told it the new level. The command made its three readings within 0.5 s, which can be before that.

**Fix.** It makes up to seven readings, with pauses that add up to 32 s.

**Test.** `blocks_without_hashes_are_all_read_before_finalising` in `crates/catena/tests/files/compatibility/stores.rs`.
