# Chains that are left with one copy stop the writes of their drive's healthy chains

**Status:** open. **Kind:** hang. **Area:** drives and chains.

**How it showed.** Two of five servers froze under a host's writes. Another host's overwrite, on a chain that had the same head and all three copies, waited 22 s, until the other chains had been copied.

**Found by.** An outside test of the core.

**Cause.** By reading: a write holds its drive's memory until it is acknowledged (`storage/src/budget.rs`), and a chain with too few copies neither forwards nor commits its pending writes. One chain may hold 24 MiB of the 40 MiB that a drive has for the chains that it heads.

**Fix.** None has been built. Give the memory back once such a write is staged on the drive, and read it again when the chain has a successor.

**Test.** `test_chains_that_are_left_with_one_copy_stop_no_write_to_their_drives_other_chains` in `testing/regressions/test_chains_that_are_down.py` is expected to fail.
