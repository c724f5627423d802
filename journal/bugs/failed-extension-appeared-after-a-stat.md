# A failed write appeared after a `stat` had shown that it took no effect

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** One host had two writes in flight past the end of a shared file. The first failed with `EIO`, and another host's `fstat` then gave the old size.
The second write grew the file, and the failed write's bytes could be read in the gap before it. No other write was overwritten.

**Found by.** [The simulator of files](../file-simulator.md), whose history was not linearizable.

**Cause.** A failed write returns once no later call can come before its fence. It does not wait for its host's writes in flight, which may be waiting for a chain. Reads wait for those, but a `stat` did not.

**Fix.** While a file is suspect and one host has two reservations past its end, a `stat` waits until the write leases have been given back.

**Test.** `a_size_waits_while_a_write_in_flight_may_expose_one_that_has_failed` in `crates/meta/src/volume/tests/writing.rs`.
