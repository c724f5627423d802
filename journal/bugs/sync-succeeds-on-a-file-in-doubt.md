# `fsync`, `close` and `rename` succeed on a file whose bytes the chains have lost

**Status:** fixed. **Kind:** lost data. **Area:** writes, locks and syncs.

**How it showed.** A host had sent a checkpoint's chunks to their chains, which then resumed from older copies. Its `fsync`, `close` and `rename` all succeeded, and other hosts' reads gave `EIO`.
A job would have deleted its last good checkpoint next.

**Found by.** Reading the code, and then a test on a lab.

**Cause.** Commits and syncs never consult the doubts (`meta/src/volume/writing.rs` and `syncs.rs`).

**Fix.** `fsync`, a synchronous write, a writer's `close`, `syncfs`, `rename` and `link` give `EIO` while a chunk of the file is in doubt. The rename of a directory above it fails once.
Meta [reads the chunks that a doubt concerns](../syncs-in-doubt.md), so a file that has been replaced, merged or accepted passes again.

**Cost.** While a volume has an open doubt, each sync and each writer's `close` makes one more call to meta, and a directory's rename walks the tree below it.
A file in doubt cannot be renamed aside, and its syncs fail even for writes to its intact chunks, which are stored all the same.

**Test.** `test_a_checkpoint_whose_bytes_the_chains_have_lost_cannot_be_published` and `test_each_call_that_publishes_a_file_fails_only_while_the_file_is_in_doubt` in `testing/regressions/test_changes_in_doubt.py`.
