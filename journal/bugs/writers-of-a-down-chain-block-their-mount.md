# Writers that wait for one chain stop all large writes of their mount

**Status:** open. **Kind:** hang. **Area:** hangs and stalls.

**How it showed.** The three servers of one chain were down, and 32 threads waited to overwrite 8 MiB each there. Another program's write of 1 MiB to a new file waited until the servers were back. With 16 threads it did not.

**Found by.** An outside test of the core.

**Cause.** By reading: the waiting calls hold all of the mount's memory for writes, and then their volume's reserve (`mount/src/memory/mod.rs`). Every write of over 68 KiB needs one of the two.

**Fix.** None has been built. When the budget stands still, have the calls that wait for a chain move their bytes to a temporary file, and give their memory back.

**Test.** `test_writers_of_a_chain_that_is_down_stop_no_write_to_another` in `testing/regressions/test_chains_that_are_down.py` is expected to fail.
