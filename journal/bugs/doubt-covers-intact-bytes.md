# A doubt covers bytes that are intact

**Status:** open. **Kind:** broken promise. **Area:** drives and chains.

**How it showed.** A restore puts a whole chunk in doubt if only its last bytes were truncated and written again.
A file also gave `EIO` after its chain's last member was destroyed during a rebuild. That had [another cause, which is fixed](heirs-were-dropped-before-a-spare-had-its-copy.md).

**Found by.** The outside check of the promises.

**Cause.** A chunk records the epoch of its last change in place, but not the offset (`types/src/in_place.rs`).

**Fix.** None has been built. The record is one word of `ChunkState`, with no bit to spare, and that type is stored and sent as it is. An offset needs a new form of it.

**Test.** `test_a_restore_keeps_the_bytes_before_a_cut_although_the_file_has_grown_again` in `testing/regressions/test_restores_beside_writers.py` is expected to fail.
