# `fsync`, `close` and `rename` succeed on a file whose bytes the chains have lost

**Status:** open. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host had sent a checkpoint's chunks to their chains, which then resumed from older copies. Its `fsync`, `close` and `rename` all succeeded, and other hosts' reads gave `EIO`.
A job would have deleted its last good checkpoint next.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** Commits and syncs never consult the doubts (`meta/src/volume/writing.rs` and `syncs.rs`).

**Fix.** None has been built. Report a doubt that concerns a file as dropped writes to its syncs and renames.

**Test.** `test_a_checkpoint_whose_bytes_the_chains_have_lost_cannot_be_published` in `testing/regressions/test_changes_in_doubt.py` is expected to fail.
