# A failed write past the end of a file can appear after a `stat` has missed it

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** One host had two writes in flight past the end of a shared file. The first failed with `EIO`, and another host's `fstat` then gave the old size.
The second write grew the file, and the failed write's bytes could be read in the gap before it. Nothing was overwritten.

**Found by.** A simulation of clients and meta, whose history was not linearizable. It has not been seen on a lab.

**Cause.** A failed write does not wait for its host's other writes in flight. Reads wait for those, but a `stat` does not.

**Fix.** While a file is suspect and one host has two reservations past its end, a `stat` waits until that is no longer so.

**Cost.** Such a `stat` waits for as long as the second write waits for its chain.

**Test.** `a_stat_waits_while_a_failed_write_may_still_be_published_by_the_next` in `crates/meta/src/volume/tests/writing.rs`.
