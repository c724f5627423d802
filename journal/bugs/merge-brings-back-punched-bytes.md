# A merge brings back bytes that were punched after the outage

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A chain resumed from an older copy, which lacked a write into a gap of a sparse file. The file was accepted. A program then punched that range and synced it, and another host read zeros.
After `catena lost-writes --merge` the range had the lost write's bytes, with no error. `FALLOC_FL_ZERO_RANGE` does the same. A `write` of zeros in place of the punch is kept, as the guide says of a later write.

**Found by.** An outside test that compared files with a model, through random changes before and after `catena trust`.

**Cause.** A punch inside a chunk sent no patch if the chain's copy had only zeros there (`without_trailing_zeros` in `client/src/write/holes.rs`). So the chunk got no new version, and the returning copy won the merge.

**Fix.** On a chain that has ever been rolled back, such a punch sends an empty patch. That gives the chunk a new version, and takes no space.

**Cost.** One write for each such punch on those chains. Like any later write, it overrules all the lost writes to its chunk, and the merge names them.

**Test.** `test_bytes_that_were_punched_past_an_older_copys_end_do_not_return_with_the_merge` in `testing/regressions/test_punches_before_merges.py`.
