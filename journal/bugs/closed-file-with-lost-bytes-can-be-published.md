# After `catena accept --all`, a closed file that lacks bytes can be renamed with no error

**Status:** fixed. **Kind:** wrong answer. **Area:** drives and chains.

**How it showed.** A job wrote and closed a file, its chain lost those writes, and the operator ran `catena accept --all`. The job's `rename` then published a checkpoint that gave `EIO`.

**Found by.** An independent test of [the fix for files that are still open](accepted-file-with-lost-bytes-can-be-published.md).

**Cause.** Meta recorded dropped writes only for the accepted files that had a writer. It did not know which others lacked bytes.

**Fix.** From level 6 the command first [records the missing chunks](status-omits-accepted-losses.md). An accepted file that has one gets dropped writes too (`meta/src/volume/doubts.rs`).

**Cost.** To move such a file aside, first run `sync FILE`, which reports the loss. That is needed even if a later merge brings its bytes back. Accepting it changes its modification time.

**Test.** `test_a_closed_file_that_lacks_bytes_is_not_published_silently` in `testing/regressions/test_accepted_losses.py`.
