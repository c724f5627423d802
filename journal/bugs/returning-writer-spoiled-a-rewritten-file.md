# A writer that came back made a sound file's rename fail

**Status:** fixed. **Kind:** wrong answer. **Area:** writes, locks and syncs.

**How it showed.** A cut-off host lost its pending appends. A sync reported that, and another host emptied the file and wrote it again. When the first host came back, renames of the file gave `EIO`.
On a host with a cached lease, `sync FILE` succeeded and did not clear the error. This was never released.

**Found by.** Not recorded. It was found while the other bugs were being fixed.

**Cause.** Each join that listed a lost record counted as a new loss.

**Fix.** A loss is recorded only when the file goes on without the record. A later join only tells the writer.

**Test.** `a_writer_that_returns_does_not_spoil_a_file_that_has_been_written_again` in `crates/meta/src/volume/tests/syncs.rs`.
